"""Cluster settings as an operator types them."""

import math
from collections.abc import Mapping, Sequence

import msgspec

from protoblend.admin.client.api import AdminClient
from protoblend.admin.errors import AdminError
from protoblend.protocol.rounds import RoundSettings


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
    current = await client.get_settings()
    # One strategy's parameters mean nothing to another.
    is_same_strategy = changes.get("strategy", current.strategy) == current.strategy
    parameters = dict(current.parameters) if is_same_strategy else {}
    for assignment in assignments:
        name, separator, value = assignment.partition("=")
        if separator and not value:
            parameters.pop(name, None)
        else:
            parameters[name] = _parse_number(assignment, value)
    if assignments or not is_same_strategy:
        changes = {**changes, "parameters": parameters}
    parse_settings(msgspec.structs.asdict(current) | dict(changes))
    return await client.update_settings(changes)


def _parse_number(assignment: str, text: str) -> float:
    try:
        if math.isfinite(float(text)):
            return float(text)
    except ValueError:
        pass
    raise AdminError(f"parameter {assignment!r} must have the form NAME=NUMBER")
