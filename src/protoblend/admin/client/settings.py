"""Parses cluster settings from command-line values."""

import asyncio
import math
from collections.abc import Mapping, Sequence

import msgspec

from protoblend.admin.client.api import AdminClient
from protoblend.admin.errors import AdminError
from protoblend.control.state.commands import FEATURE_LEVEL, NEWEST_VERSIONS
from protoblend.protocol.admin import ClusterVersions
from protoblend.protocol.errors import ProblemError
from protoblend.protocol.rounds import RoundSettings

_VERSIONS_TIMEOUT_SECONDS = 3.0


def parse_settings(values: Mapping[str, object]) -> RoundSettings:
    """Return settings from `values`, in which None stands for the default."""
    given_values = {key: value for key, value in values.items() if value is not None}
    try:
        return msgspec.convert(given_values, RoundSettings)
    except msgspec.ValidationError as error:
        raise AdminError(f"invalid setting: {error}") from None


async def update_settings(
    client: AdminClient, changes: Mapping[str, object], assignments: Sequence[str]
) -> RoundSettings:
    """Apply `changes` and the NAME=VALUE `assignments` of strategy parameters."""
    return await client.edit_settings(
        lambda current: _add_parameters(current, changes, assignments)
    )


def assign_parameters(current: Mapping[str, float], assignments: Sequence[str]) -> dict[str, float]:
    """Return `current` after each NAME=VALUE. NAME= restores the default."""
    parameters = dict(current)
    for assignment in assignments:
        name, separator, value = assignment.partition("=")
        if separator and not value:
            parameters.pop(name, None)
        else:
            parameters[name] = _parse_number(assignment, value)
    return parameters


def _add_parameters(
    current: RoundSettings, changes: Mapping[str, object], assignments: Sequence[str]
) -> Mapping[str, object]:
    # Parameters are valid for one strategy only.
    is_same_strategy = changes.get("strategy", current.strategy) == current.strategy
    parameters = assign_parameters(current.parameters if is_same_strategy else {}, assignments)
    if assignments or not is_same_strategy:
        changes = {**changes, "parameters": parameters}
    fields = msgspec.structs.asdict(current) | dict(changes)
    if fields["algorithm_version"] == "auto":
        del fields["algorithm_version"]
    parse_settings(fields)
    return changes


async def describe_versions(client: AdminClient) -> list[str]:
    """Return sentences on the versions in use, and on the nodes that hold them back."""
    versions = await client.get_versions()
    pin = "is pinned" if versions.is_algorithm_pinned else "follows the nodes' newest"
    lines = [f"Feature level {versions.current.feature_level}. The algorithm version {pin}."]
    is_final = versions.is_algorithm_pinned or versions.current == NEWEST_VERSIONS
    if versions.current.feature_level < FEATURE_LEVEL or not is_final:
        lines += _describe_blocking_nodes(versions)
    return lines


async def describe_unfinished_upgrade(client: AdminClient) -> list[str]:
    """Return no sentence at `FEATURE_LEVEL`, or if no node answers within the timeout."""
    try:
        versions = await asyncio.wait_for(client.get_versions(), _VERSIONS_TIMEOUT_SECONDS)
    except (ProblemError, TimeoutError):
        return []
    if (level := versions.current.feature_level) >= FEATURE_LEVEL:
        return []
    headline = (
        f"The upgrade is unfinished: the cluster has feature level {level} of {FEATURE_LEVEL}."
    )
    return [headline, *_describe_blocking_nodes(versions)]


def _describe_blocking_nodes(versions: ClusterVersions) -> list[str]:
    return [
        f"Waiting for {name}: upgrade it."
        if supported
        else f"Waiting for {name}: start it, or run `protoblend nodes remove`."
        for name, supported in versions.nodes.items()
        if supported != NEWEST_VERSIONS
    ]


def _parse_number(assignment: str, text: str) -> float:
    try:
        if math.isfinite(float(text)):
            return float(text)
    except ValueError:
        pass
    raise AdminError(f"parameter {assignment!r} must have the form NAME=NUMBER")
