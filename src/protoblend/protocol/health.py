"""The sentences about a cluster's health that `protoblend status` and the dashboard both show."""

from collections.abc import Callable, Collection, Sequence
from typing import Literal

import msgspec

from protoblend.protocol.admin import NodeSummary


class Health(msgspec.Struct):
    # `bad` means that uploads are refused.
    level: Literal["good", "warning", "bad"]
    title: str
    # What is refused and why, and how many nodes are ready.
    headline: str
    # The affected nodes by name, and what to do.
    details: list[str]


def describe_health(
    nodes: Sequence[NodeSummary], silent_names: Collection[str], *, has_quorum: bool
) -> Health:
    """`silent_names` are the nodes that do not answer."""
    aggregators = [node for node in nodes if node.role == "aggregator"]
    voters = [node for node in aggregators if node.is_voter] or aggregators
    max_failure_count = (len(voters) - 1) // 2
    silent = [node for node in nodes if node.name in silent_names]
    failing = [node for node in nodes if node.disk_failure]
    unready = [node for node in nodes if not node.ready and node not in silent + failing]
    is_majority_silent = sum(node in silent for node in voters) > max_failure_count
    details = []
    if silent:
        details.append(f"{_join_names(silent)} {'does' if len(silent) == 1 else 'do'} not answer.")
    # Without a majority, the other nodes are unready for that reason alone.
    if not is_majority_silent:
        details += _group_reasons(unready, "not ready", lambda node: node.detail)
    details += _group_reasons(failing, "unable to store uploads", lambda node: node.disk_failure)
    if failing:
        details.append("Free space on the affected disks, or replace them.")
    if not has_quorum and any(node in silent for node in aggregators):
        details.append(
            "Start or reconnect the missing aggregators. Only if most of their disks are lost for "
            "good, read the output of: protoblend recover --help"
        )

    readiness = f"{sum(node.ready for node in nodes)} of {len(nodes)} nodes are ready."
    failing_voters = [node for node in voters if node in failing]
    unusable_count = sum(node in failing or node in silent for node in voters)
    if unusable_count > max_failure_count and not is_majority_silent:
        headline = (
            f"Uploads are refused: each must be stored on {len(voters) - max_failure_count} of "
            f"{len(voters)} aggregators, and {_join_names(failing_voters)} cannot write to disk."
        )
        return Health("bad", "Uploads refused", f"{headline} {readiness}", details)
    if not has_quorum:
        headline = (
            "No quorum: uploads are refused and sites keep their last blend until a majority of "
            "aggregators is ready."
        )
        return Health("bad", "No quorum", f"{headline} {readiness}", details)
    if details:
        return Health("warning", "Degraded", readiness, details)
    return Health("good", "Healthy", readiness, details)


def join_words(words: Sequence[str]) -> str:
    return " and ".join(filter(None, [", ".join(words[:-1]), *words[-1:]]))


def _join_names(nodes: Sequence[NodeSummary]) -> str:
    return join_words(sorted(node.name for node in nodes))


def _group_reasons(
    nodes: Sequence[NodeSummary], state: str, get_reason: Callable[[NodeSummary], str | None]
) -> list[str]:
    """Return one sentence for each distinct reason."""
    groups: dict[str, list[NodeSummary]] = {}
    for node in nodes:
        groups.setdefault((get_reason(node) or "").rstrip("."), []).append(node)
    return [
        f"{_join_names(group)} {'is' if len(group) == 1 else 'are'} {state}: {reason}."
        for reason, group in groups.items()
    ]
