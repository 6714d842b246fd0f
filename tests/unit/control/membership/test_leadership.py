"""The monitors of all aggregators, with scripted latencies and a model of etcd's leadership."""

import asyncio
import itertools
import math
import random
from types import SimpleNamespace

import pytest

from protoblend.control.etcd.members import MemberStatus, _Header
from protoblend.control.membership import leadership
from protoblend.control.membership.slow_members import (
    SAMPLE_INTERVAL_SECONDS,
    LatencyWindow,
    choose_successor,
    find_slow_latencies,
)
from protoblend.protocol.errors import UnavailableError
from tests.unit.control.state.test_machine import create_address

TIMEOUT_SECONDS = 2.0
FAST_SECONDS = 0.002


class SimulatedNode:
    """Stands in for the `EtcdMembers` and the `FailureDetector` of one monitor."""

    def __init__(self, cluster, name):
        self.own_slow_names, self.flush_seconds = set(), 0.0
        self._cluster, self._name = cluster, name
        self.monitor = leadership.LeadershipMonitor(
            name,
            self,
            self,
            lambda: list(map(create_address, cluster.nodes)),
            lambda: cluster.flush_seconds.get(name, 0.0),
            lambda: cluster.kill_member(name),
        )

    def create_heartbeat(self):
        return SimpleNamespace(
            flush_seconds=self.flush_seconds,
            disk_failure=self._name in self._cluster.full_names,
            is_member_unverified=False,
        )

    def get_live_heartbeats(self):
        return {
            name: node.create_heartbeat()
            for name, node in self._cluster.nodes.items()
            if name not in (self._name, *self._cluster.dead_names)
            and self._cluster.get_round_trip(self._name, name) < TIMEOUT_SECONDS
        }

    def get_slow_reports(self):
        names = self._name, *self.get_live_heartbeats()
        return {name: self._cluster.nodes[name].own_slow_names for name in names}

    async def get_status(self, address):
        await self._call_member(address)
        cluster = self._cluster
        return MemberStatus(_Header(ord(address.name)), ord(cluster.leader), len(cluster.elections))

    async def transfer_leadership(self, leader, successor_id):
        await self._call_member(leader)
        if self._cluster.drops_transfers or chr(successor_id) in self._cluster.dead_names:
            await self._cluster.sleep(TIMEOUT_SECONDS)
            raise UnavailableError("timeout")
        if self._cluster.leader != leader.name:
            raise UnavailableError("not leader")
        self._cluster.elect_leader(chr(successor_id))

    async def _call_member(self, address):
        if address.name in self._cluster.dead_names:
            raise UnavailableError("refused")
        seconds = self._cluster.get_round_trip(self._name, address.name)
        await self._cluster.sleep(min(seconds, TIMEOUT_SECONDS))
        if seconds >= TIMEOUT_SECONDS:
            raise UnavailableError("timeout")


class SimulatedCluster:
    """Node `a` leads at first. This also stands in for the `time` module."""

    def __init__(self, names):
        self.seconds, self.leader = 1000.0, "a"
        # The times of the changes of the leader.
        self.elections = []
        self.killed_names, self.dead_names, self.full_names = [], set(), set()
        self.flush_seconds = {}
        self.drops_transfers = False
        self.get_round_trip = lambda observer, name: FAST_SECONDS
        self.nodes = {name: SimulatedNode(self, name) for name in names}
        self._sleepers = []

    def monotonic(self):
        return self.seconds

    def delay_links(self, slow_names, seconds):
        def get_round_trip(observer, name):
            is_slow = observer != name and {observer, name} & {*slow_names}
            return seconds if is_slow else FAST_SECONDS

        self.get_round_trip = get_round_trip

    def elect_leader(self, name):
        self.leader = name
        self.elections.append(self.seconds)

    def kill_member(self, name):
        self.killed_names.append(name)
        self.elect_leader("c")

    async def sleep(self, seconds):
        future = asyncio.get_running_loop().create_future()
        self._sleepers.append((self.seconds + seconds, future))
        await future

    async def run_for(self, seconds):
        for _ in range(round(seconds / SAMPLE_INTERVAL_SECONDS)):
            end_time = self.seconds + SAMPLE_INTERVAL_SECONDS
            for name in sorted(self.nodes.keys() - self.dead_names):
                await self.nodes[name].monitor.check_members()
            await asyncio.sleep(0)
            while self._sleepers and (due_time := min(t for t, _ in self._sleepers)) <= end_time:
                self.seconds = due_time
                for _, future in (item for item in self._sleepers if item[0] == due_time):
                    future.set_result(None)
                self._sleepers = [item for item in self._sleepers if item[0] != due_time]
                await asyncio.sleep(0)
            self.seconds = end_time


@pytest.fixture
def start_cluster(monkeypatch):
    async def start_simulated_cluster(names="abc"):
        monkeypatch.setattr(leadership, "time", cluster := SimulatedCluster(names))
        await cluster.run_for(15)
        return cluster

    return start_simulated_cluster


@pytest.mark.parametrize("seconds", [0.05, 0.5, 1.8])
@pytest.mark.parametrize("resource", ["link", "disk"])
@pytest.mark.parametrize(("names", "slow_names"), [("abc", "a"), ("abcde", "ab")])
async def test_a_slow_leader_is_replaced_once(start_cluster, names, slow_names, resource, seconds):
    cluster = await start_cluster(names)
    if resource == "link":
        cluster.delay_links(slow_names, seconds)
    else:
        cluster.flush_seconds = dict.fromkeys(slow_names, seconds)
    await cluster.run_for(4)
    assert cluster.leader not in slow_names
    await cluster.run_for(60)
    assert len(cluster.elections) == 1
    assert cluster.killed_names == (["a"] if (resource, seconds) == ("link", 1.8) else [])


@pytest.mark.parametrize("seconds", [0.7, 6.0])
async def test_a_member_is_killed_once_if_no_transfer_gets_through(start_cluster, seconds):
    cluster = await start_cluster()
    cluster.drops_transfers = True
    cluster.delay_links("a", seconds)
    await cluster.run_for(6)
    assert cluster.killed_names == ["a"]
    await cluster.run_for(60)
    assert len(cluster.elections) == 1


async def test_a_leader_whose_transfer_was_overtaken_is_not_killed(start_cluster):
    cluster = await start_cluster()

    async def lose_race(leader, successor_id):
        cluster.elect_leader(chr(successor_id))
        raise UnavailableError("not leader")

    cluster.nodes["a"].transfer_leadership = lose_race
    cluster.drops_transfers, cluster.flush_seconds = True, {"a": 0.1}
    await cluster.run_for(10)
    assert (cluster.leader, cluster.killed_names) == ("b", [])


async def test_a_slow_member_that_the_majority_needs_is_not_killed(start_cluster):
    cluster = await start_cluster()
    cluster.drops_transfers = True
    cluster.delay_links("a", 0.2)
    await cluster.run_for(3)
    cluster.dead_names = {"b"}
    await cluster.run_for(60)
    assert cluster.elections == []


async def test_a_node_with_a_failing_disk_does_not_take_over(start_cluster):
    cluster = await start_cluster()
    cluster.full_names = {"b"}
    cluster.delay_links("a", 0.2)
    await cluster.run_for(10)
    assert (cluster.leader, len(cluster.elections)) == ("c", 1)


async def test_a_node_with_a_failing_disk_does_not_choose_itself(start_cluster):
    """Its call reaches the leader as soon as that of the right successor."""
    cluster = await start_cluster()
    cluster.full_names, cluster.flush_seconds = {"b"}, {"a": 0.2}
    await cluster.run_for(10)
    assert (cluster.leader, len(cluster.elections)) == ("c", 1)


@pytest.mark.parametrize(
    ("names", "slow_names", "seconds"),
    [
        pytest.param("abc", "b", 1.8, id="follower"),
        pytest.param("abc", "ab", 0.5, id="majority"),
        pytest.param("abcde", "abcde", 0.08, id="uniform"),
        pytest.param("abc", "a", 0.02, id="within-the-margin"),
        pytest.param("ab", "a", 6.0, id="two-aggregators"),
    ],
)
async def test_the_leader_stays_if_no_majority_is_faster(start_cluster, names, slow_names, seconds):
    cluster = await start_cluster(names)
    cluster.delay_links(slow_names, seconds)
    await cluster.run_for(60)
    assert cluster.elections == []


async def test_one_slow_link_or_a_slow_observer_moves_no_leader(start_cluster):
    cluster = await start_cluster()
    for get_round_trip in (
        lambda *link: 6.0 if {*link} == {"a", "b"} else FAST_SECONDS,
        lambda observer, name: 6.0 if observer == "a" else FAST_SECONDS,
    ):
        cluster.get_round_trip = get_round_trip
        await cluster.run_for(30)
    assert cluster.elections == []


async def test_short_stalls_move_no_leader(start_cluster):
    cluster = await start_cluster()
    for _ in range(10):
        cluster.flush_seconds = {"a": 1.0}
        await cluster.run_for(1.2)
        cluster.flush_seconds = {}
        await cluster.run_for(4)
    assert cluster.elections == []


async def test_a_leader_with_short_stalls_for_five_minutes_is_replaced(start_cluster):
    """No window of 16 samples has 7 slow ones, although 15% of all samples are slow."""
    cluster = await start_cluster()
    for _ in range(50):
        cluster.flush_seconds = {"a": 0.9}
        await cluster.run_for(0.9)
        cluster.flush_seconds = {}
        await cluster.run_for(5.1)
    assert (cluster.leader, len(cluster.elections)) == ("b", 1)


@pytest.mark.parametrize("seconds", [0.1, 1.5])
async def test_a_leader_that_stalled_often_can_take_over_at_once(start_cluster, seconds):
    cluster = await start_cluster()
    while cluster.leader == "a" and cluster.seconds < 1200:
        cluster.flush_seconds = {"a": seconds}
        await cluster.run_for(1.2)
        cluster.flush_seconds = {}
        await cluster.run_for(6)
    assert cluster.leader == "b"
    cluster.full_names, cluster.flush_seconds = {"c"}, {"b": 0.5}
    await cluster.run_for(4)
    assert (cluster.leader, cluster.killed_names) == ("a", [])


async def test_stalls_that_every_member_has_in_turn_move_no_leader(start_cluster):
    cluster = await start_cluster()
    for name in "abc" * 60:
        cluster.flush_seconds = {name: 0.9}
        await cluster.run_for(0.9)
        cluster.flush_seconds = {}
        await cluster.run_for(1.2)
    assert cluster.elections == []


@pytest.mark.parametrize("seed", range(3))
async def test_uniform_jitter_moves_no_leader(start_cluster, seed):
    cluster, generator = await start_cluster(), random.Random(seed)
    cluster.get_round_trip = lambda *link: generator.expovariate(1 / 0.08)
    await cluster.run_for(600)
    assert cluster.elections == []


async def test_transfers_back_off_if_each_leader_turns_slow(start_cluster):
    cluster = await start_cluster()
    cluster.get_round_trip = lambda observer, name: 0.2 if name == cluster.leader else FAST_SECONDS
    await cluster.run_for(200)
    tenures_seconds = [end - start for start, end in itertools.pairwise(cluster.elections)]
    assert tenures_seconds[3:] == pytest.approx([40] * len(tenures_seconds[3:]), abs=1)
    assert len(cluster.elections) <= 8


async def test_successive_faults_are_each_handled_at_once(start_cluster):
    cluster = await start_cluster()
    for _ in range(6):
        cluster.delay_links(slow_name := cluster.leader, 0.2)
        await cluster.run_for(4)
        assert cluster.leader != slow_name
        cluster.delay_links("", 0)
        await cluster.run_for(10)


@pytest.mark.parametrize(("jitter_seconds", "expected"), [(0.001, {"c"}), (0.03, set())])
def test_an_observer_that_lacks_cpu_time_allows_for_its_own_delays(jitter_seconds, expected):
    window = LatencyWindow()
    for sign in (1, -1) * 8:
        interval_seconds = SAMPLE_INTERVAL_SECONDS + sign * jitter_seconds
        window.add_sample({"a": FAST_SECONDS, "b": FAST_SECONDS, "c": 0.1}, interval_seconds)
    assert window.slow_names == expected


@pytest.mark.parametrize("seed", range(20))
def test_constant_latencies_cause_at_most_one_transfer(seed):
    generator = random.Random(seed)
    for names in ["abc", "abcd", "abcde", "abcdefg"] * 25:
        choices = None, FAST_SECONDS, FAST_SECONDS, 0.05, 0.5, math.inf
        reports = {
            observer: find_slow_latencies({name: generator.choice(choices) for name in names})
            for observer in names
        }
        assert all(2 * len(slow_names) < len(names) for slow_names in reports.values())
        for leader_name in names:
            if successor_name := choose_successor(leader_name, reports, len(names), names):
                assert choose_successor(successor_name, reports, len(names), names) is None
