import functools
import io
import math
from unittest.mock import Mock

import numpy as np
import pytest

from protoblend import CsiExtractor, SiteModel, create_encoder, read_packets
from protoblend.simulation.csi.room import Period, Room
from protoblend.simulation.csi.writers import generate_capture
from protoblend.site.csi import dating
from protoblend.site.csi.packets import Packet
from protoblend.site.csi.reader import FORMAT_NAMES
from protoblend.site.csi.stillness import PRESENCE_THRESHOLD, StillnessTracker
from tests.support.promises import BrokenPromiseError, check_promise

MOTION_INDEX = CsiExtractor.feature_names.index("csi1_motion_320ms")


@functools.cache
def generate_packets(walking_count=2, still_count=0, seconds=30, rate=100):
    periods = [Period(seconds, walking_count, still_count)]
    channels = Room(packets_per_second=rate).generate_channels(periods, (1, 56), 20)
    return [Packet(time, np.abs(channel).astype(np.float32), "a") for time, channel in channels]


def extract_rows(packets):
    return list(CsiExtractor().extract_rows(packets))


def compute_mean_features(packets):
    return np.mean([row.features for row in extract_rows(packets)], axis=0)


def test_motion_rises_with_the_count_alike_on_all_hardware():
    def measure_motion(name, count):
        capture = b"".join(generate_capture(name, Room(), [Period(20, count)]))
        return compute_mean_features(read_packets(io.BytesIO(capture), name))[MOTION_INDEX]

    levels = np.array([[measure_motion(name, x) for name in FORMAT_NAMES] for x in (0, 1, 6)])
    assert (levels[:-1].max(axis=1) < levels[1:].min(axis=1)).all()


@pytest.mark.parametrize("start_time", [0.0, 1234.567, 1_700_000_000.123])
@pytest.mark.parametrize("rate", [20, 25, 50])
def test_packets_without_any_jitter_give_features_in_every_row(start_time, rate):
    packets = enumerate(generate_packets(rate=rate))
    rows = extract_rows(item._replace(time=start_time + index / rate) for index, item in packets)
    assert len(rows) >= 10
    assert [row.status for row in rows] == ["ok"] * len(rows)


def add_junk_subcarriers(packet):
    return packet._replace(amplitudes=np.c_[packet.amplitudes, np.float32([[0, 0, 3e4, 1]])])


def scale_packet(packet, factor):
    return packet._replace(amplitudes=packet.amplitudes * np.float32(factor))


CHANGES = {
    "gain": lambda packets, rng: [scale_packet(x, 2.0 ** rng.integers(-3, 4)) for x in packets],
    "unused subcarriers": lambda packets, rng: map(add_junk_subcarriers, packets),
    "rate": lambda packets, rng: packets[::4],
    "loss": lambda packets, rng: [x for x in packets if rng.random() < 0.5],
    "duplicates": lambda packets, rng: [x for x in packets for _ in range(2)],
    "foreign packets": lambda packets, rng: [
        scale_packet(x, rng.random(56))._replace(transmitter="b") if rng.random() < 0.3 else x
        for x in packets
    ],
    "corrupt values": lambda packets, rng: [
        scale_packet(x, 3 * rng.random(56)) if index % 37 == 9 else x
        for index, x in enumerate(packets)
    ],
    "corrupt times": lambda packets, rng: [
        x._replace(time=rng.uniform(-4000, 4000)) if index % 99 == 9 else x
        for index, x in enumerate(packets)
    ],
}


@pytest.mark.parametrize("name", CHANGES)
def test_the_features_ignore(name):
    packets = generate_packets()
    changed = CHANGES[name](packets, np.random.default_rng(0))
    differences = np.abs(compute_mean_features(changed) - compute_mean_features(packets))
    assert differences[:9].max() < 0.012
    assert differences.max() < 0.07


@pytest.mark.parametrize("rate", [0.3, 2, 10, 15])
def test_too_few_packets_give_a_status_and_no_features(rate):
    rows = extract_rows(generate_packets(rate=rate))
    assert {(row.status, row.features) for row in rows} == {("few_packets", None)}


def test_a_sensor_that_repeats_one_packet_gives_no_features():
    packets = generate_packets()
    rows = extract_rows(x._replace(amplitudes=packets[0].amplitudes) for x in packets)
    assert {row.status for row in rows} == {"few_packets"}


@pytest.mark.parametrize("step", [-30, 86_400])
def test_no_window_spans_a_jump_of_the_clock(step):
    later = [x._replace(time=x.time + 30 + step) for x in generate_packets(0)]
    rows = [row for row in extract_rows(generate_packets() + later) if row.status == "ok"]
    expected = extract_rows(generate_packets()) + extract_rows(later)
    assert np.allclose([np.r_[x[0], x[1]] for x in rows], [np.r_[x[0], x[1]] for x in expected])


def test_amplitudes_of_other_hardware_give_the_same_rows():
    extractor, packets = CsiExtractor(), generate_packets()
    rows = [row for x in packets for row in extractor.add_amplitudes(x.time, x.amplitudes[0] * 1j)]
    assert np.allclose([row.features for row in rows], [x.features for x in extract_rows(packets)])


@pytest.mark.parametrize(
    ("time", "amplitudes", "message"),
    [
        (0, np.ones((30, 3)), "at least 12 subcarriers"),
        (0, -np.ones(30), "not decibels"),
        (0, np.full(30, np.nan), "expected finite"),
        (math.nan, np.ones(30), "time is nan"),
    ],
)
def test_invalid_amplitudes_are_refused(time, amplitudes, message):
    with pytest.raises(ValueError, match=message):
        CsiExtractor().add_amplitudes(time, amplitudes)


def test_a_breathing_person_has_a_higher_still_score_than_the_empty_room():
    empty, still = (extract_rows(generate_packets(0, count, 100, 25)) for count in (0, 1))
    assert still[40].still_score is None
    assert empty[-1].still_score < PRESENCE_THRESHOLD < still[-1].still_score


@pytest.mark.xfail(strict=True, raises=BrokenPromiseError, reason="still_people_count_as_0")
def test_people_who_keep_still_are_counted():
    empty, one, two, still = (
        np.array([row.features for row in extract_rows(generate_packets(*counts, 30, 25))])
        for counts in [(0, 0), (1, 0), (2, 0), (0, 2)]
    )
    model = SiteModel(create_encoder(empty.shape[1]))
    model.add_samples(np.vstack([empty, one, two]), np.arange(3).repeat(len(empty)))
    assert model.predict(two).min() > 0
    with check_promise():
        assert model.predict(still).mean() > 0.5


def test_a_count_is_held_in_the_interval_until_the_room_is_quiet():
    tracker = StillnessTracker()
    assert tracker.assess_count(7, None) is None
    assert {tracker.assess_count(0, 0.1) for _ in range(48)} == {("maybe_still", 7)}
    assert {tracker.assess_count(0, 2.0) for _ in range(500)} == {("maybe_still", 7)}
    assert tracker.assess_count(0, 0.1) == ("no_motion", 1)
    assert tracker.assess_count(0, 2.0) == ("maybe_still", 1)


def test_only_rows_that_arrive_live_get_the_time_of_arrival(monkeypatch):
    class Clock:
        now = 0

        def time(self):
            return 1.8e9 + self.now

        def monotonic(self):
            return self.now

    def deliver_packets():
        for packet in generate_packets():
            # The first 15 s have waited in a buffer.
            Clock.now = max(packet.time, 15)
            yield packet

    monkeypatch.setattr(dating, "time", Clock())
    times = [row.time - 1.8e9 for row in dating.extract_dated_rows(deliver_packets(), is_live=True)]
    assert np.isnan(times[:4]).all()
    assert np.allclose(times[6:], range(20, 30, 2), atol=0.1)


@pytest.mark.parametrize(
    ("clock_error", "speed", "expected_error"),
    [(-3e8, 1, 0), (7200, 1, 0), (-100, 1, -100), (-3e8, 50, -3e8)],
)
def test_live_packets_of_a_wrong_clock_get_the_time_of_arrival(
    monkeypatch, clock_error, speed, expected_error
):
    clock = Mock()

    def deliver_packets():
        for packet in generate_packets():
            # The packets from 15 s to 22 s wait in a buffer.
            now = (22 if 15 < packet.time < 22 else packet.time) / speed
            clock.monotonic.return_value, clock.time.return_value = now, 1.8e9 + now
            yield packet._replace(time=1.8e9 + clock_error + packet.time)

    monkeypatch.setattr(dating, "time", clock)
    times = [row.time - 1.8e9 for row in dating.extract_dated_rows(deliver_packets(), is_live=True)]
    assert np.allclose(times, np.arange(8, 30, 2) + expected_error, rtol=0, atol=0.1)


def list_live_times(monkeypatch, sensor_times, arrival_times):
    monkeypatch.setattr(dating, "time", Mock(monotonic=Mock(side_effect=arrival_times)))
    tracker = dating._DelayTracker(sensor_times[0])
    return np.array([seconds for seconds in sensor_times[1:] if tracker.is_live(seconds)])


@pytest.mark.parametrize("speed", [1.05, 1.5, 1000])
def test_no_row_of_a_backlog_is_live(monkeypatch, speed):
    times = np.r_[0, 8:2000:2]
    arrivals = np.where(times < 20, times, np.maximum(times, 60 + (times - 20) / speed))
    live_times = list_live_times(monkeypatch, times, arrivals)
    assert live_times.tolist() == times[arrivals - times <= 1][1:].tolist()


@pytest.mark.parametrize("rate", [1 - 2e-4, 1 + 2e-4])
def test_a_drifting_sensor_stays_live(monkeypatch, rate):
    times = np.r_[0, 8:20_000:2]
    assert len(list_live_times(monkeypatch, times, times * rate)) == len(times) - 1


@pytest.mark.parametrize(("step_seconds", "max_lost_count"), [(4295, 30), (-4295, 2)])
def test_rows_are_live_again_after_the_sensors_clock_jumps(
    monkeypatch, step_seconds, max_lost_count
):
    times = np.r_[0, 8:400:2]
    live_times = list_live_times(monkeypatch, times, times + step_seconds * (times > 100))
    assert len(live_times) == len(times) - 1 - max_lost_count


def test_a_start_time_does_not_date_rows_after_a_restart():
    rows = dating.extract_dated_rows(iter(2 * generate_packets()), 1.8e9)
    assert next(rows).time == 1.8e9 + 8
    with pytest.raises(ValueError, match="restarts 28 s into the capture"):
        list(rows)


@pytest.mark.parametrize("shift", [-600, 600])
@pytest.mark.parametrize("stale_count", [1, 5])
def test_a_start_time_is_refused_if_the_first_packets_are_stale(shift, stale_count):
    packets = generate_packets()
    stale_packets = [x._replace(time=x.time + shift) for x in packets[:stale_count]]
    with pytest.raises(ValueError, match="--start-time is ambiguous"):
        list(dating.extract_dated_rows(iter(stale_packets + packets), 1.8e9))


def test_two_transmitters_with_the_same_rate_do_not_alternate(caplog):
    own = generate_packets(0)
    other = [x._replace(transmitter="b") for x in generate_packets()]
    # Each loses packets in every other step, so the lead changes every 2 s.
    packets = [x for x in own if not 2 <= x.time % 4 < 2.4]
    packets += [x for x in other if x.time > 0.2 and not 4 <= x.time % 4 + 4 * (x.time > 4) < 4.4]
    rows = extract_rows(sorted(packets, key=lambda packet: packet.time))
    expected = extract_rows(x for x in packets if x.transmitter == "a")
    assert np.allclose([x.features for x in rows], [x.features for x in expected], atol=0.02)
    assert not caplog.messages


def test_a_change_of_the_transmitter_is_logged(caplog):
    extract_rows(x._replace(transmitter="b") if x.time > 6 else x for x in generate_packets())
    (message,) = caplog.messages
    assert "changed from a to b" in message
