"""Every node exchanges heartbeats with every node that it has heard of.

They give liveness, the other nodes' clocks and the guard's evidence, and need no agreement.
"""

import logging
import math
import time
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass
from typing import NamedTuple

import msgspec

from protoblend.control.membership.disk.guard import DiskReport
from protoblend.control.membership.slow_members import find_confirmed_slow_names
from protoblend.protocol.admin import NodeAddress, Versions
from protoblend.protocol.errors import ProblemError
from protoblend.replication.node_client import NodeClient
from protoblend.replication.voters import get_majority_size
from protoblend.runtime.tasks import spawn_task

logger = logging.getLogger(__name__)

HEARTBEAT_INTERVAL_SECONDS = 0.4
LIVENESS_TIMEOUT_SECONDS = 2.0
# A node that is not an aggregator is removed after this long without a response.
_FORGET_TIMEOUT_SECONDS = 600.0


class Heartbeat(msgspec.Struct, kw_only=True):
    address: NodeAddress
    pid: int
    # Whether the node can vote, commit and compute.
    ready: bool
    # Whether it answers sites and computes, and so owns shards.
    is_serving: bool = False
    detail: str
    unix_time: float
    # The newest round whose blends the node has computed for all of its own shards.
    computed_round: int = 0
    is_etcd_leader: bool = False
    # Whether its etcd member has yet to be compared with the others since it started.
    is_member_unverified: bool = False
    disk: DiskReport | None = None
    # Why the node cannot store uploads.
    disk_failure: str | None = None
    live_nodes: list[NodeAddress] = msgspec.field(default_factory=list, name="live_peers")
    # The newest that the node supports.
    versions: Versions = Versions()
    # The open round's `closes_at`, and the seconds until then by the node's monotonic clock.
    round_countdown: tuple[float, float] | None = None
    has_unfinished_rotation: bool = False
    certificate_expiries: dict[str, float] = {}
    # An aggregator's flush time, and the members that it finds slow. See `slow_members.py`.
    flush_seconds: float = 0.0
    slow_names: list[str] = []
    # By name, the Unix time of each silent node, extrapolated at the rate of this node's clock.
    silent_clocks: dict[str, float] = {}


class RoundCountdown(NamedTuple):
    """When an aggregator's timer expires, by this node's monotonic clock and by its wall clock."""

    expiry_time: float
    unix_expiry_time: float


@dataclass
class RemoteNode:
    address: NodeAddress
    # Monotonic times: of the discovery, and of sending and receiving the last answered heartbeat.
    discovered_time: float
    request_time: float = float("-inf")
    response_time: float = float("-inf")
    # Of this node's last answer to that node's heartbeat.
    answer_time: float = float("-inf")
    heartbeat: Heartbeat | None = None
    is_exchanging: bool = False
    # Why the last heartbeat failed, or None if it was answered.
    failure: str | None = None

    @property
    def is_live(self) -> bool:
        return time.monotonic() - self.response_time < LIVENESS_TIMEOUT_SECONDS

    def extrapolate_time(self, unix_time: float) -> float:
        """Advance `unix_time`, which was read from the last heartbeat, to the present.

        The node read it between `request_time` and `response_time`. Of the times that this allows,
        the nearest to this node's clock counts, so a delay moves no clock that agrees with it.
        """
        earliest_time = unix_time + time.monotonic() - self.response_time
        latest_time = earliest_time + self.response_time - self.request_time
        return min(max(time.time(), earliest_time), latest_time)

    def get_live_heartbeat(self) -> Heartbeat | None:
        return self.heartbeat if self.is_live else None


class FailureDetector:
    def __init__(
        self,
        own_address: NodeAddress,
        client: NodeClient,
        create_heartbeat: Callable[[], Heartbeat],
        list_aggregators: Callable[[], list[NodeAddress]],
    ) -> None:
        self.nodes: dict[str, RemoteNode] = {}
        # Set by the round's clock: `closes_at`, and that time on the monotonic clock.
        self.round_deadline: tuple[float, float] | None = None
        # Set by `LeadershipMonitor`, for this node's heartbeats.
        self.flush_seconds = 0.0
        self.own_slow_names: set[str] = set()
        # The aggregators that a majority found slow when the last heartbeats were sent.
        self.slow_names: set[str] = set()
        self._own_address = own_address
        self._client = client
        self.create_heartbeat = create_heartbeat
        self._list_aggregators = list_aggregators

    async def send_heartbeats(self) -> None:
        aggregators = self._list_aggregators()
        aggregator_names = {address.name for address in aggregators}
        self._discover_nodes(aggregators)
        self.slow_names = find_confirmed_slow_names(self.get_slow_reports(), len(aggregators))
        for name, node in list(self.nodes.items()):
            silence_seconds = time.monotonic() - max(node.discovered_time, node.response_time)
            if silence_seconds > _FORGET_TIMEOUT_SECONDS and name not in aggregator_names:
                del self.nodes[name]
            elif not node.is_exchanging:
                node.is_exchanging = True
                spawn_task(self._exchange_heartbeat(node))

    async def answer_heartbeat(self, sender: NodeAddress) -> Heartbeat:
        self._discover_nodes([sender])
        if sender.name in self.nodes:
            self.nodes[sender.name].address = sender
            self.nodes[sender.name].answer_time = time.monotonic()
        heartbeat = self.create_heartbeat()
        heartbeat.live_nodes = self.list_live_nodes()
        heartbeat.flush_seconds, heartbeat.slow_names = self.flush_seconds, [*self.own_slow_names]
        heartbeat.round_countdown = self._get_own_countdown(time.monotonic())
        heartbeat.silent_clocks = {
            name: node.extrapolate_time(node.heartbeat.unix_time)
            for name, node in self.nodes.items()
            if node.heartbeat is not None and not node.is_live
        }
        return heartbeat

    def list_live_nodes(self) -> list[NodeAddress]:
        """Return aggregators first, by the most recently heard, but slow ones last."""
        live_nodes = [node for node in self.nodes.values() if node.is_live]
        live_nodes.sort(
            key=lambda node: (
                node.address.role != "aggregator",
                node.address.name in self.slow_names,
                -node.response_time,
            )
        )
        return [node.address for node in live_nodes]

    def count_live_workers(self) -> int:
        """This node is not counted."""
        return sum(node.address.role == "worker" and node.is_live for node in self.nodes.values())

    def get_live_heartbeats(self) -> dict[str, Heartbeat]:
        heartbeats = {name: node.get_live_heartbeat() for name, node in self.nodes.items()}
        return {name: heartbeat for name, heartbeat in heartbeats.items() if heartbeat is not None}

    def get_slow_reports(self) -> dict[str, Collection[str]]:
        """Return the members that each live aggregator, which may be this node, finds slow."""
        reports: dict[str, Collection[str]] = {self._own_address.name: self.own_slow_names}
        reports |= {name: item.slow_names for name, item in self.get_live_heartbeats().items()}
        names = (address.name for address in self._list_aggregators())
        return {name: reports[name] for name in names if name in reports}

    def get_majority_failure(self, *, counts_own_disk: bool = True) -> str | None:
        """Return why this node cannot store or fetch records through a majority, if it cannot."""
        aggregators = self._list_aggregators()
        silent_names = [
            address.name
            for address in aggregators
            if (node := self.nodes.get(address.name)) is not None and not node.is_live
        ]
        disk_count = len(aggregators) - len(silent_names) - (not counts_own_disk)
        if disk_count >= get_majority_size(len(aggregators)):
            return None
        return f"no majority of aggregators answers at its peer_port: not {', '.join(silent_names)}"

    def get_disk_reports(self, since_time: float) -> dict[str, DiskReport]:
        """Return the reports of live aggregators that were asked after monotonic `since_time`."""
        return {
            name: heartbeat.disk
            for name, heartbeat in self.get_live_heartbeats().items()
            if heartbeat.disk is not None and self.nodes[name].request_time > since_time
        }

    def has_answered_live_nodes(self, since_time: float) -> bool:
        """Whether every live node has had a heartbeat of this one after monotonic `since_time`."""
        return all(node.answer_time > since_time for node in self.nodes.values() if node.is_live)

    def is_member_unverified(self, name: str) -> bool:
        """By the node's last heartbeat, also if it has since fallen silent."""
        heartbeat = self.nodes[name].heartbeat if name in self.nodes else None
        return heartbeat is not None and heartbeat.is_member_unverified

    def list_last_disk_reports(self) -> list[DiskReport]:
        """Return the last report of each aggregator, also if it has since fallen silent."""
        heartbeats = (node.heartbeat for node in self.nodes.values())
        return [heartbeat.disk for heartbeat in heartbeats if heartbeat and heartbeat.disk]

    def get_cluster_time(self, *, is_upper_bound: bool = False) -> float:
        """Return the latest Unix time that a majority of aggregators' clocks have passed.

        An unresponsive node's clock is extrapolated, so its loss does not move the result. The
        earliest of the live aggregators' extrapolations counts, so a fast clock counts only once.
        A clock that was never heard is left out, or with `is_upper_bound` counts as the latest.
        """
        aggregators = self._list_aggregators()
        clocks = []
        for address in aggregators:
            node = self.nodes.get(address.name)
            if address.name == self._own_address.name:
                clocks.append(time.time())
            elif node is not None and node.heartbeat is not None:
                estimates = [
                    other.extrapolate_time(heartbeat.silent_clocks[address.name])
                    for other in self.nodes.values()
                    if (heartbeat := other.get_live_heartbeat()) and other.address in aggregators
                    if address.name in heartbeat.silent_clocks and not node.is_live
                ]
                clocks.append(min([node.extrapolate_time(node.heartbeat.unix_time), *estimates]))
            elif is_upper_bound:
                clocks.append(math.inf)
        latest_clocks = sorted(clocks, reverse=True)[: get_majority_size(len(aggregators))]
        return min(latest_clocks, default=time.time())

    def get_majority_size(self) -> int:
        return get_majority_size(len(self._list_aggregators()))

    def list_round_countdowns(self, closes_at: float) -> list[RoundCountdown | None]:
        """Return each live aggregator's countdown to `closes_at`, or None if it has none yet."""
        countdowns = []
        for address in self._list_aggregators():
            node = self.nodes.get(address.name)
            if address.name == self._own_address.name:
                unix_time, read_time = time.time(), time.monotonic()
                timer = self._get_own_countdown(read_time)
            elif node is not None and (heartbeat := node.get_live_heartbeat()):
                # The latest possible time, because a delayed request must not expire a timer early.
                read_time = node.response_time
                unix_time, timer = heartbeat.unix_time, heartbeat.round_countdown
            else:
                continue
            is_set = timer is not None and timer[0] == closes_at
            countdowns.append(
                RoundCountdown(read_time + timer[1], unix_time + timer[1])
                if timer and is_set
                else None
            )
        return countdowns

    def _get_own_countdown(self, now: float) -> tuple[float, float] | None:
        return self.round_deadline and (self.round_deadline[0], self.round_deadline[1] - now)

    def _discover_nodes(self, addresses: Iterable[NodeAddress]) -> None:
        for address in addresses:
            if address.name != self._own_address.name and address.name not in self.nodes:
                self.nodes[address.name] = RemoteNode(address, time.monotonic())

    async def _exchange_heartbeat(self, node: RemoteNode) -> None:
        request_time = time.monotonic()
        try:
            heartbeat = await self._client.call(
                node.address, "heartbeat", self._own_address, Heartbeat, LIVENESS_TIMEOUT_SECONDS
            )
            if heartbeat.address.name == node.address.name:
                node.heartbeat = heartbeat
                node.request_time, node.response_time = request_time, time.monotonic()
                self._discover_nodes(heartbeat.live_nodes)
            node.failure = None
        except ProblemError as error:
            if error.detail != node.failure:
                logger.info("a heartbeat failed: %s", error.detail)
            node.failure = error.detail
        finally:
            node.is_exchanging = False
