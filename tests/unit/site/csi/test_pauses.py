"""People who stop and walk on are one source."""

import numpy as np
import pytest

from protoblend import CsiExtractor
from protoblend.simulation.csi.room import Period, Room
from protoblend.site.csi.sources import SourceTracker
from tests.support.promises import BrokenPromiseError, check_promise

MOTION_INDEX = CsiExtractor.feature_names.index("csi1_motion_320ms")
FREQUENCIES_MHZ = np.linspace(0, 17.5, 56)


def generate_amplitudes(times, walked_seconds, noise, seed, doppler_hz=1.6):
    """Return `[packet, subcarrier]` of a channel whose moving paths follow `walked_seconds`."""
    generator = np.random.default_rng(seed)
    delays = generator.uniform(0.01, 0.2, 17)
    paths = np.exp(2j * np.pi * (generator.random((17, 1)) - np.outer(delays, FREQUENCIES_MHZ)))
    phases = np.exp(2j * np.pi * np.outer(walked_seconds, generator.normal(0, doppler_hz, 12)))
    channel = 1 + 0.2 * paths[:5].sum(axis=0) + 0.06 * phases @ paths[5:]
    return np.abs(channel + generator.normal(0, noise, (len(times), 112)).view(complex))


def compute_walked_seconds(times, walk_seconds, pause_seconds):
    cycle_counts, offsets = np.divmod(times + 0.3, walk_seconds + pause_seconds)
    return cycle_counts * walk_seconds + np.minimum(offsets, walk_seconds)


def measure_motion(times, amplitudes):
    extractor = CsiExtractor()
    packets = zip(times, amplitudes, strict=True)
    rows = [row for packet in packets for row in extractor.add_amplitudes(*packet)]
    assert {row.status for row in rows} == {"ok"}
    return np.array([row.features[MOTION_INDEX] for row in rows])


@pytest.fixture
def measure_unsplit_motion(monkeypatch):
    def measure(times, amplitudes):
        with monkeypatch.context() as patch:
            patch.setattr(SourceTracker, "group_packets", lambda _, x: {0: np.arange(len(x.times))})
            return measure_motion(times, amplitudes)

    return measure


@pytest.mark.parametrize(("walk_seconds", "pause_seconds"), [(3, 5), (1, 0.5), (0.6, 3)])
@pytest.mark.parametrize("noise", [0.001, 0.01])
@pytest.mark.parametrize(("rate", "doppler_hz"), [(20, 1.6), (24, 1.6), (100, 1.6), (50, 4)])
def test_pauses_hide_no_motion(
    measure_unsplit_motion, rate, doppler_hz, noise, walk_seconds, pause_seconds
):
    times = np.arange(24 * rate) / rate
    walked_seconds = compute_walked_seconds(times, walk_seconds, pause_seconds)
    amplitudes = generate_amplitudes(times, walked_seconds, noise, 0, doppler_hz)
    expected = measure_unsplit_motion(times, amplitudes)
    assert measure_motion(times, amplitudes) == pytest.approx(expected, rel=0.1)


def test_pauses_hide_no_motion_that_is_too_fast_for_the_packet_rate(measure_unsplit_motion):
    times = np.arange(480) / 20
    amplitudes = generate_amplitudes(times, compute_walked_seconds(times, 2, 3), 0.003, 0, 5)
    expected = measure_unsplit_motion(times, amplitudes)
    assert measure_motion(times, amplitudes) == pytest.approx(expected, rel=0.15)


@pytest.mark.parametrize("rate", [25, 100])
def test_paths_that_vanish_in_a_pause_hide_no_motion(measure_unsplit_motion, rate):
    periods = 5 * [Period(1.4, 2), Period(3.6)]
    times, channels = zip(*Room(0, 0, rate).generate_channels(periods, (1, 56), 20), strict=True)
    expected = measure_unsplit_motion(times, channels)
    assert measure_motion(times, channels) == pytest.approx(expected, rel=0.1)


@pytest.mark.parametrize("pattern", [[0, 1], [0, 1, 2], 20 * [0] + 7 * [1]])
def test_sources_stay_apart_while_people_pause(measure_unsplit_motion, pattern):
    times = np.arange(2400) / 100
    walked_seconds, indices = compute_walked_seconds(times, 2, 4), np.resize(pattern, len(times))
    sources = [generate_amplitudes(times, walked_seconds, 0.003, seed) for seed in range(3)]
    motion = measure_motion(times, np.choose(indices[:, None], sources))
    expected = [measure_unsplit_motion(times, x) for x in sources[: max(pattern) + 1]]
    assert (np.abs(motion / expected - 1).min(axis=0) < 0.15).all()


def test_a_second_of_damage_is_no_walk():
    times, generator = np.arange(1200) / 50, np.random.default_rng(0)
    amplitudes = generate_amplitudes(times, 0 * times, 0.01, 0)
    is_damaged = (times + 2) % 5 < 1
    amplitudes[is_damaged] = generator.permuted(amplitudes[is_damaged], axis=1)
    assert measure_motion(times, amplitudes).max() < 0.1


@pytest.mark.xfail(strict=True, raises=BrokenPromiseError, reason="shifted_packets_show_motion")
def test_a_second_of_shifted_packets_is_no_walk_at_a_low_packet_rate():
    times, generator = np.arange(480) / 24, np.random.default_rng(0)
    amplitudes = generate_amplitudes(times, 0 * times, 0.005, 0)
    for index in np.flatnonzero((times + 2) % 5 < 1):
        amplitudes[index] = np.roll(amplitudes[index], generator.integers(1, 56))
    motion = measure_motion(times, amplitudes)
    with check_promise():
        assert motion.max() < 0.1


@pytest.mark.xfail(strict=True, raises=BrokenPromiseError, reason="short_motion_looks_like_damage")
def test_short_and_fast_movements_show_at_a_low_packet_rate(measure_unsplit_motion):
    times = np.arange(480) / 20
    amplitudes = generate_amplitudes(times, compute_walked_seconds(times, 0.3, 3), 0.003, 0, 5)
    expected, motion = measure_unsplit_motion(times, amplitudes), measure_motion(times, amplitudes)
    with check_promise():
        assert motion == pytest.approx(expected, rel=0.15)


@pytest.mark.parametrize("factor", [0.05, 20])
@pytest.mark.parametrize("change_time", [8.0, 9.0, 9.8])
def test_counting_goes_on_after_the_noise_changes(factor, change_time):
    times = np.arange(1200) / 50
    before, after = (generate_amplitudes(times, 0 * times, 0.002 * x, 0) for x in (1, factor))
    amplitudes = np.where(times[:, None] < change_time, before, after)
    assert measure_motion(times, amplitudes).max() < 0.1
