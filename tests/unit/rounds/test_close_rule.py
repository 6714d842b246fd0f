"""Aggregators with their own clocks, real heartbeats and one shared state, in simulated time."""

import asyncio
import random
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from protoblend.control.membership import heartbeats
from protoblend.control.state.commands import FEATURE_LEVEL, CloseRound, ShiftDeadline
from protoblend.protocol.errors import UnavailableError
from protoblend.rounds import clock
from tests.unit.control.state.test_machine import create_address, create_state

HOUR_SECONDS = 3600


class SimulatedNode:
    def __init__(self, cluster, name):
        self.address = create_address(name)
        self.wall_offset_seconds = self.monotonic_seconds = 0.0
        self.monotonic_rate = self.wall_rate = 1.0
        self.is_running = self.is_reachable = True
        self.saved_timer = None
        self._cluster = cluster
        self.restart()

    def restart(self, is_reboot=False):
        if is_reboot and self.saved_timer:
            self.saved_timer = replace(self.saved_timer, boot_id="earlier")
            self.monotonic_seconds = 0.0
        self.is_running = True
        self.detector = heartbeats.FailureDetector(
            self.address, self, self._create_heartbeat, self._cluster.list_aggregators
        )
        self.clock = clock.RoundClock(
            self._cluster.follower, self.detector, self.saved_timer, self._save_timer
        )

    async def call(self, address, *arguments):
        other = self._cluster.nodes[address.name]
        if not (other.is_running and other.is_reachable and self.is_reachable):
            raise UnavailableError("no answer")
        self._cluster.current_node = other
        heartbeat = await other.detector.answer_heartbeat(self.address)
        self._cluster.current_node = self
        return heartbeat

    def _save_timer(self, timer):
        self.saved_timer = timer

    def _create_heartbeat(self):
        return heartbeats.Heartbeat(
            address=self.address, pid=1, ready=True, detail="", unix_time=self._cluster.time()
        )


class SimulatedCluster:
    """Round 1 opens at time 0, for 600 s. This also stands in for the `time` module."""

    def __init__(self, names):
        self.seconds = 0
        self.state = create_state(names)
        self.state.feature_level = FEATURE_LEVEL
        self.commands = []
        self.follower = SimpleNamespace(
            state=self.state, submit=self._submit, round_signal=AsyncMock()
        )
        self.nodes = {name: SimulatedNode(self, name) for name in names}
        self.current_node = self.nodes[names[0]]

    def time(self):
        return self.seconds + self.current_node.wall_offset_seconds

    def monotonic(self):
        return self.current_node.monotonic_seconds

    def list_aggregators(self):
        return [node.address for node in self.nodes.values()]

    def get_clock(self, name):
        self.current_node = self.nodes[name]
        return self.current_node.clock

    def set_wall_offset(self, names, offset_seconds):
        for name in names:
            self.nodes[name].wall_offset_seconds = offset_seconds

    def stop_nodes(self, names):
        for name in names:
            self.nodes[name].is_running = False

    def restart_nodes(self, names, is_reboot):
        for name in names:
            self.nodes[name].restart(is_reboot)

    def count_shifts(self):
        return sum(isinstance(command, ShiftDeadline) for command in self.commands)

    async def run_until(self, end_seconds):
        """Return the time of the close, if it comes first."""
        round_number = self.state.round
        while self.seconds < end_seconds:
            for node in [node for node in self.nodes.values() if node.is_running]:
                self.current_node = node
                await node.detector.send_heartbeats()
                await asyncio.sleep(0)
                await node.clock.close_round_when_due()
                if self.state.round != round_number:
                    return self.seconds
            self.seconds += 1
            for node in self.nodes.values():
                node.monotonic_seconds += node.monotonic_rate
                node.wall_offset_seconds += node.wall_rate - 1
        return None

    async def run_until_close(self):
        return await self.run_until(self.seconds + 2 * HOUR_SECONDS)

    async def _submit(self, command):
        self.commands.append(command)
        self.state.apply(command)


@pytest.fixture
def create_cluster(monkeypatch):
    def create_simulated_cluster(names="abc"):
        cluster = SimulatedCluster(names)
        for module in (clock, heartbeats):
            monkeypatch.setattr(module, "time", cluster)
        return cluster

    return create_simulated_cluster


@pytest.mark.parametrize("rate", [0.0, 0.92, 1.08, 2.0])
@pytest.mark.parametrize(("names", "faulty_names"), [("abc", "a"), ("abcde", "ad")])
async def test_the_rate_of_a_minoritys_clocks_moves_no_close(
    create_cluster, names, faulty_names, rate
):
    cluster = create_cluster(names)
    for name in faulty_names:
        cluster.nodes[name].monotonic_rate = rate
    assert await cluster.run_until_close() == pytest.approx(600, abs=1)
    assert cluster.count_shifts() == 0


@pytest.mark.parametrize(("offset_seconds", "expected_time"), [(0, 600), (90, 600), (-90, 599.1)])
async def test_late_heartbeats_make_no_close_time_early(
    create_cluster, offset_seconds, expected_time
):
    """Each answer takes 0.9 s. Only a node whose own clock is slow cannot correct for that."""
    cluster = create_cluster()
    cluster.set_wall_offset("a", offset_seconds)
    await cluster.run_until(600)
    for remote in cluster.nodes["a"].detector.nodes.values():
        remote.heartbeat.unix_time -= 0.9
        remote.request_time -= 0.9
    await cluster.get_clock("a").close_round_when_due()
    assert cluster.state.closed_rounds[1].closed_at == pytest.approx(expected_time)


@pytest.mark.parametrize("rate", [1.0, 2.0])
async def test_delayed_heartbeat_requests_close_no_round_early(create_cluster, rate):
    """Each request of one node takes 1.8 s, and the answers arrive 0.5 s before the close."""
    cluster = create_cluster()
    cluster.nodes["a"].monotonic_rate = rate
    await cluster.run_until(599)
    for node in cluster.nodes.values():
        node.monotonic_seconds += 0.5
    round_clock, detector = cluster.get_clock("a"), cluster.nodes["a"].detector
    await detector.send_heartbeats()
    await asyncio.sleep(0)
    for remote in detector.nodes.values():
        remote.request_time -= 1.8
    await round_clock.close_round_when_due()
    assert cluster.state.round == 1


@pytest.mark.parametrize("fault", ["is_running", "is_reachable"])
async def test_a_fast_clock_closes_no_round_beside_a_silent_node(create_cluster, fault):
    cluster = create_cluster()
    cluster.nodes["a"].monotonic_rate = 1.08
    await cluster.run_until(10)
    setattr(cluster.nodes["a" if fault == "is_reachable" else "c"], fault, False)
    assert await cluster.run_until_close() == pytest.approx(600, abs=1)


@pytest.mark.parametrize("rate", [1.08, 1.6])
@pytest.mark.parametrize("name", "ab")
async def test_a_fast_clock_beside_a_dead_node_shortens_no_later_round(create_cluster, name, rate):
    cluster = create_cluster()
    await cluster.run_until(10)
    cluster.nodes[name].monotonic_rate = cluster.nodes[name].wall_rate = rate
    cluster.stop_nodes("c")
    close_times = [await cluster.run_until_close() for _ in range(4)]
    assert close_times == pytest.approx([600, 1200, 1800, 2400], abs=4)


@pytest.mark.parametrize("step_seconds", [-3, -HOUR_SECONDS])
async def test_a_backward_step_delays_a_close_only_by_the_time_without_a_timer(
    create_cluster, step_seconds
):
    cluster = create_cluster()
    cluster.stop_nodes("abc")
    await cluster.run_until(4)
    cluster.set_wall_offset("abc", step_seconds)
    cluster.restart_nodes("abc", is_reboot=False)
    assert 600 < await cluster.run_until_close() <= 604


@pytest.mark.parametrize("is_reboot", [False, True])
async def test_a_fast_clock_closes_no_round_beside_a_starting_node(create_cluster, is_reboot):
    cluster = create_cluster()
    cluster.nodes["a"].monotonic_rate = 1.08
    for end_seconds in (560, 580):
        assert await cluster.run_until(end_seconds) is None
        cluster.restart_nodes("c", is_reboot)
    assert await cluster.run_until_close() == pytest.approx(600, abs=1)


async def test_a_node_that_never_sets_a_timer_delays_a_bare_majority_by_10_seconds(create_cluster):
    cluster = create_cluster()
    cluster.stop_nodes("c")
    cluster.nodes["b"].clock = AsyncMock()
    assert [await cluster.run_until_close() for _ in range(2)] == [610, 1210]


@pytest.mark.parametrize("offset_seconds", [-HOUR_SECONDS, -8, 2, 8, HOUR_SECONDS])
@pytest.mark.parametrize(("names", "stepped_names"), [("abc", "a"), ("abc", "ab"), ("a", "a")])
async def test_a_step_moves_no_close_and_closes_at_follows_a_majority(
    create_cluster, names, stepped_names, offset_seconds
):
    cluster = create_cluster(names)
    await cluster.run_until(100)
    cluster.set_wall_offset(stepped_names, offset_seconds)
    await cluster.run_until(200)
    is_shifted = 2 * len(stepped_names) > len(names) and abs(offset_seconds) > 5
    assert cluster.count_shifts() == is_shifted
    current = cluster.get_clock("a").get_current_round()
    assert current.closes_at == 600 + is_shifted * offset_seconds
    assert (current.seconds_until_close, cluster.get_clock("a").get_overdue_seconds()) == (400, 0)
    assert await cluster.run_until_close() == 600


@pytest.mark.parametrize("offset_seconds", [-400, 400])
@pytest.mark.parametrize("step_seconds", [596, 599, 600])
@pytest.mark.parametrize("names", ["a", "abc"])
async def test_a_step_just_before_a_close_keeps_the_next_round_whole(
    create_cluster, names, step_seconds, offset_seconds
):
    cluster = create_cluster(names)
    await cluster.run_until(step_seconds)
    cluster.set_wall_offset(names, offset_seconds)
    # In the last heartbeat interval, the shift costs one more.
    assert 600 <= await cluster.run_until_close() <= 601
    assert await cluster.run_until_close() == 1200


@pytest.mark.parametrize("is_reboot", [False, True])
@pytest.mark.parametrize("is_corrected", [False, True])
async def test_a_full_restart_after_a_step_keeps_the_deadline(
    create_cluster, is_corrected, is_reboot
):
    cluster = create_cluster()
    await cluster.run_until(100)
    cluster.set_wall_offset("abc", 86_400)
    await cluster.run_until(104)
    if is_corrected:
        cluster.set_wall_offset("abc", 0)
    await cluster.run_until(108)
    assert cluster.state.open_round.record.closes_at == (600 if is_corrected else 87_000)
    cluster.restart_nodes("abc", is_reboot)
    assert await cluster.run_until_close() == 600


async def test_a_node_that_missed_a_step_does_not_undo_its_shift(create_cluster):
    cluster = create_cluster()
    await cluster.run_until(100)
    # Its last heartbeats stay live for 2 s, and it still reaches the commit log.
    cluster.nodes["c"].is_reachable = False
    cluster.set_wall_offset("ab", HOUR_SECONDS)
    await cluster.run_until(200)
    assert (cluster.count_shifts(), cluster.state.open_round.record.closes_at) == (1, 4200)


async def test_a_node_that_reboots_after_a_step_adopts_the_others_timers(create_cluster):
    cluster = create_cluster()
    # No `ShiftDeadline` hides a wrong reading of the wall clocks.
    cluster.state.feature_level = 3
    await cluster.run_until(100)
    cluster.set_wall_offset("abc", HOUR_SECONDS)
    for name in "abc":
        cluster.restart_nodes(name, is_reboot=True)
        await cluster.run_until(cluster.seconds + 10)
    assert await cluster.run_until_close() == 600
    assert cluster.count_shifts() == 0


@pytest.mark.parametrize("offset_seconds", [-HOUR_SECONDS, HOUR_SECONDS])
async def test_one_wrong_clock_sets_no_timer_after_a_full_reboot(create_cluster, offset_seconds):
    cluster = create_cluster()
    await cluster.run_until(100)
    cluster.stop_nodes("abc")
    cluster.set_wall_offset("a", offset_seconds)
    cluster.restart_nodes("a", is_reboot=True)
    await cluster.run_until(110)
    cluster.restart_nodes("bc", is_reboot=True)
    assert await cluster.run_until_close() == 600


@pytest.mark.parametrize(
    ("outage_seconds", "step_seconds", "is_reboot", "expected_seconds"),
    [
        (20, 0, True, 600),
        (20, HOUR_SECONDS, False, 600),
        (HOUR_SECONDS + 20, 0, False, HOUR_SECONDS + 120),
        # These two leave the same disks and clock readings, and the first must close at once.
        (HOUR_SECONDS + 20, 0, True, HOUR_SECONDS + 120),
        (20, HOUR_SECONDS, True, 120),
    ],
)
async def test_only_a_reboot_of_every_machine_hides_a_step(
    create_cluster, outage_seconds, step_seconds, is_reboot, expected_seconds
):
    cluster = create_cluster()
    await cluster.run_until(100)
    cluster.stop_nodes("abc")
    await cluster.run_until(100 + outage_seconds)
    cluster.set_wall_offset("abc", step_seconds)
    cluster.restart_nodes("abc", is_reboot)
    assert await cluster.run_until_close() == expected_seconds
    # The round closes once, and the next is not overdue.
    assert await cluster.run_until(cluster.seconds + 60) is None


@pytest.mark.parametrize(
    ("outage_seconds", "step_seconds"), [(HOUR_SECONDS + 20, 0), (20, HOUR_SECONDS)]
)
async def test_a_rebooted_majority_cannot_wait_for_the_timer_of_a_stopped_node(
    create_cluster, outage_seconds, step_seconds
):
    cluster = create_cluster()
    await cluster.run_until(100)
    cluster.stop_nodes("abc")
    await cluster.run_until(100 + outage_seconds)
    cluster.set_wall_offset("abc", step_seconds)
    cluster.restart_nodes("ab", is_reboot=True)
    assert await cluster.run_until_close() == 100 + outage_seconds
    cluster.restart_nodes("c", is_reboot=False)
    assert await cluster.run_until(cluster.seconds + 60) is None


@pytest.mark.parametrize("seed", range(20))
async def test_random_steps_and_restarts_move_no_close(create_cluster, seed):
    generator, cluster = random.Random(seed), create_cluster("abcde")
    for end_seconds in range(10, 590, 20):
        assert await cluster.run_until(end_seconds) is None
        names = generator.sample("abcde", generator.randint(1, 5))
        if generator.random() < 0.5:
            cluster.set_wall_offset(names, generator.choice([0, -HOUR_SECONDS, HOUR_SECONDS]))
        else:
            cluster.restart_nodes(names, is_reboot=len(names) < 3)
    assert await cluster.run_until_close() == 600


def test_a_late_shift_changes_nothing():
    state = create_state()
    for number, previous_closes_at in ((0, 600), (1, 500)):
        state.apply(
            ShiftDeadline(round=number, previous_closes_at=previous_closes_at, closes_at=9000)
        )
    assert state.open_round.record.closes_at == 600


@pytest.mark.parametrize(
    ("interval_seconds", "delay_seconds", "expected_seconds"),
    [(2, 1.5, 1.8), (2, 0.1, 1.9), (600, 1.5, 598.5)],
)
def test_a_slow_close_does_not_use_up_a_short_round(
    create_cluster, interval_seconds, delay_seconds, expected_seconds
):
    cluster = create_cluster("a")
    cluster.state.settings = replace(
        cluster.state.settings, round_interval_seconds=interval_seconds
    )
    cluster.get_clock("a").get_seconds_until_close()
    cluster.state.start_round(2, -delay_seconds, interval_seconds - delay_seconds)
    assert cluster.get_clock("a").get_seconds_until_close() == pytest.approx(expected_seconds)


async def test_a_close_that_an_outage_delayed_opens_no_overdue_round(create_cluster):
    cluster = create_cluster()
    cluster.seconds = 1300
    cluster.state.apply(CloseRound(round=1, closed_at=600.0, is_scheduled=True))
    assert await cluster.run_until_close() == 1800


async def test_the_open_round_tells_the_age_of_an_early_close(create_cluster):
    cluster = create_cluster("a")
    await cluster.run_until(100)
    assert cluster.get_clock("a").get_current_round().seconds_since_close == 0
    cluster.state.apply(cluster.get_clock("a").create_manual_close(1, None))
    await cluster.run_until(130)
    assert cluster.get_clock("a").get_current_round().seconds_since_close == 30


@pytest.mark.parametrize(("running_names", "expected"), [("ab", 100), ("a", 100 - 1200)])
async def test_one_slow_clock_does_not_date_a_manual_close(create_cluster, running_names, expected):
    cluster = create_cluster()
    cluster.stop_nodes({*"abc"} - {*running_names})
    cluster.set_wall_offset("a", -1200)
    await cluster.run_until(100)
    assert cluster.get_clock("a").create_manual_close(1, None).closed_at == expected
