"""One site's records, and the commits that its answers prove."""

import math
from collections import defaultdict
from collections.abc import Iterable
from functools import cached_property

from protoblend.simulation.history.records import Batch, Exchange, Operation

# (round, sequence)
Key = tuple[int, int]


class SiteHistory:
    def __init__(self, site_id: str) -> None:
        self.site_id = site_id
        self.exchanges: list[Exchange] = []
        self.operations: list[Operation] = []

    @cached_property
    def acknowledgements(self) -> dict[Key, Exchange]:
        """The earliest receipt for each key, from an upload or from a lookup."""
        earliest: dict[Key, Exchange] = {}
        for exchange in sorted(self.exchanges, key=lambda exchange: exchange.finished_at):
            if exchange.kind in ("upload", "receipt") and exchange.is_success:
                earliest.setdefault(exchange.key, exchange)
        return earliest

    @cached_property
    def first_send_times(self) -> dict[Key, dict[bytes, float]]:
        """When each content was first sent for each key."""
        times: dict[Key, dict[bytes, float]] = defaultdict(dict)
        for exchange in self.exchanges:
            if exchange.kind == "upload":
                by_digest = times[exchange.key]
                previous = by_digest.get(exchange.upload_digest, math.inf)
                by_digest[exchange.upload_digest] = min(previous, exchange.started_at)
        return dict(times)

    @cached_property
    def effective_digests(self) -> dict[int, bytes]:
        """The digest of the highest acknowledged sequence in each round, by ascending round."""
        return {
            round_number: exchange.answer_digest
            for (round_number, _), exchange in sorted(self.acknowledgements.items())
        }

    @cached_property
    def blend_operations(self) -> list[Operation]:
        """The calls that gave the site a blend, in order of completion."""
        operations = [
            operation
            for operation in self.operations
            if operation.kind in ("blend", "reconnect_blend") and operation.round
        ]
        return sorted(operations, key=lambda operation: operation.finished_at)

    @cached_property
    def offline_periods(self) -> list[tuple[float, float]]:
        return [
            (operation.started_at, operation.finished_at)
            for operation in self.operations
            if operation.kind == "offline"
        ]

    def get_delivery_times(self) -> dict[int, float]:
        """Return when the site first held each round's blend, or a later one; else infinity."""
        times = {}
        operations = iter(self.blend_operations)
        operation = next(operations, None)
        for round_number in self.effective_digests:
            while operation and operation.round < round_number:
                operation = next(operations, None)
            times[round_number] = operation.finished_at if operation else math.inf
        return times

    def describe_exchange(self, exchange: Exchange) -> str:
        if exchange.kind == "blend":
            request = f"blend after round {exchange.round}"
        else:
            request = f"{exchange.kind} for round {exchange.round}, sequence {exchange.sequence}"
        answer = f"{exchange.status} {exchange.code}".strip()
        return (
            f"site {self.site_id}: {request} on {exchange.node_url} "
            f"({exchange.started_at:.3f} to {exchange.finished_at:.3f}) answered {answer}"
        )


def group_by_site(batches: Iterable[Batch]) -> list[SiteHistory]:
    sites: dict[str, SiteHistory] = {}

    def get_site(site_id: str) -> SiteHistory:
        return sites.get(site_id) or sites.setdefault(site_id, SiteHistory(site_id))

    for batch in batches:
        for exchange in batch.exchanges:
            get_site(exchange.site_id).exchanges.append(exchange)
        for operation in batch.operations:
            get_site(operation.site_id).operations.append(operation)
    return list(sites.values())
