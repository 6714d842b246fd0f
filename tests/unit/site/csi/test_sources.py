"""Packets of sources that the capture does not name."""

import functools
import io

import numpy as np
import pytest

from protoblend import CsiExtractor, read_packets
from protoblend.simulation.csi import writers
from protoblend.simulation.csi.room import Period, Room
from protoblend.site.csi.dating import extract_dated_rows
from protoblend.site.csi.inspection import inspect_packets
from protoblend.site.csi.packets import Packet
from protoblend.site.csi.sources import _find_components
from protoblend.site.csi.stillness import PRESENCE_THRESHOLD
from tests.support.promises import BrokenPromiseError, check_promise

MOTION_INDEX = CsiExtractor.feature_names.index("csi1_motion_320ms")
# One walking person gives over 0.2.
MAX_EMPTY_MOTION = 0.1


@functools.cache
def generate_packets(seed=0, walking_count=0, shape=(1, 56)):
    channels = Room(seed, 0, 100).generate_channels([Period(20, walking_count)], shape, 20)
    return [Packet(time, np.abs(channel).astype(np.float32)) for time, channel in channels]


def measure_motion(packets):
    rows = list(CsiExtractor().extract_rows(packets))
    assert [row.status for row in rows] == 6 * ["ok"]
    return np.array([row.features[MOTION_INDEX] for row in rows])


def mix_sources(source_indices, walking_count=0):
    return [
        generate_packets(source, walking_count)[index]._replace(time=index / 100)
        for index, source in enumerate(map(int, source_indices))
    ]


INDICES = np.arange(2000)
DRAWS = np.random.default_rng(0).random(2000)
PATTERNS = {
    "bursts": DRAWS[INDICES // 10] < 0.2,
    "alternation with pauses": INDICES % 2 * (DRAWS[INDICES // 30] < 0.7),
    "three sources with pauses": INDICES % 3 * (DRAWS[INDICES // 30] < 0.7),
    "switch within a step": INDICES > 930,
    "switch between steps": INDICES >= 1000,
    "switch every 5 s": INDICES // 500 % 2,
}


@pytest.mark.parametrize("name", PATTERNS)
def test_other_sources_are_not_motion(name):
    assert measure_motion(mix_sources(PATTERNS[name])).max() < MAX_EMPTY_MOTION


@pytest.mark.parametrize("name", ["bursts", "alternation with pauses", "switch between steps"])
def test_other_sources_neither_hide_nor_add_people(name):
    motion = measure_motion(mix_sources(PATTERNS[name], 2)).mean()
    assert abs(motion - measure_motion(generate_packets(0, 2)).mean()) < 0.025


def test_a_switch_of_the_source_is_no_sign_of_a_still_person():
    packets = [
        Packet(time, np.abs(channel).astype(np.float32))
        for seed in (0, 1)
        for time, channel in Room(seed, 0, 25).generate_channels([Period(130)], (1, 56), 20)
        if (time > 20) == seed
    ]
    scores = [row.still_score for row in CsiExtractor().extract_rows(packets)]
    assert max(filter(None, scores)) < PRESENCE_THRESHOLD


def test_gaps_do_not_split_a_moving_source():
    packets = generate_packets(0, 2)
    motion = measure_motion(x for x in packets if x.time % 0.7 < 0.5).mean()
    assert abs(motion - measure_motion(packets).mean()) < 0.025


@pytest.mark.parametrize("narrow_share", [0.2, 0.5, 0.8])
def test_narrow_frames_on_a_wide_channel_are_not_motion(narrow_share):
    generator, packets = np.random.default_rng(0), []
    for index, packet in enumerate(generate_packets(shape=(1, 256))):
        amplitudes = packet.amplitudes.copy()
        if DRAWS[index // 10] < narrow_share:
            amplitudes[:, 64:] = generator.rayleigh(0.03, 192)
        packets.append(packet._replace(amplitudes=amplitudes, band_count=4))
    assert measure_motion(packets).max() < MAX_EMPTY_MOTION


@pytest.mark.parametrize(("share", "run_length"), [(0.1, 1), (0.3, 1), (0.2, 5)])
def test_damaged_packets_are_not_motion(share, run_length):
    generator = np.random.default_rng(1)
    packets = [
        x._replace(amplitudes=generator.permuted(x.amplitudes, axis=1))
        if DRAWS[index // run_length] < share
        else x
        for index, x in enumerate(generate_packets())
    ]
    assert measure_motion(packets).max() < MAX_EMPTY_MOTION


@pytest.mark.xfail(strict=True, raises=BrokenPromiseError, reason="mostly_damaged_csi_shows_motion")
def test_a_majority_of_damaged_packets_is_not_motion():
    generator = np.random.default_rng(1)
    packets = [
        x._replace(amplitudes=generator.permuted(x.amplitudes, axis=1)) if draw < 0.7 else x
        for x, draw in zip(generate_packets(), DRAWS, strict=False)
    ]
    rows = list(CsiExtractor().extract_rows(packets))
    assert len(rows) == 6
    motion = [row.features[MOTION_INDEX] for row in rows if row.status == "ok"]
    with check_promise():
        assert max(motion, default=0) < MAX_EMPTY_MOTION


@pytest.mark.xfail(strict=True, raises=BrokenPromiseError, reason="similar_csi_sources_stay_mixed")
def test_sources_that_differ_by_about_the_noise_are_not_motion():
    generator = np.random.default_rng(0)
    packets = [
        x._replace(amplitudes=x.amplitudes * generator.lognormal(0, 0.2, 56).astype(np.float32))
        for x in generate_packets()
    ]
    factors = 1 + 0.2 * np.sin(np.arange(56, dtype=np.float32) / 5)
    mixed = [
        x._replace(amplitudes=x.amplitudes * factors) if is_second else x
        for x, is_second in zip(packets, PATTERNS["bursts"], strict=True)
    ]
    difference = measure_motion(mixed).mean() - measure_motion(packets).mean()
    with check_promise():
        assert difference < 0.025


def test_packets_of_zeros_are_no_source():
    packets = generate_packets(0, 2)
    changed = [x._replace(amplitudes=x.amplitudes * (i % 3 == 0)) for i, x in enumerate(packets)]
    assert abs(measure_motion(changed).mean() - measure_motion(packets).mean()) < 0.025


def test_sources_with_too_few_packets_each_give_a_status():
    packets = mix_sources(INDICES // 50 % 7)
    rows = CsiExtractor().extract_rows(packets)
    assert {(row.status, row.features) for row in rows} == {("mixed_sources", None)}
    log = b"".join(
        writers.encode_intel5300(x.time, np.tile(x.amplitudes[:, :30], (3, 1)), b"")
        for x in packets
    )
    problem = inspect_packets(read_packets(io.BytesIO(log), "intel5300")).find_problem()
    assert "alternate between channels" in problem


@pytest.mark.parametrize(("source_count", "status"), [(1, "ok"), (7, "mixed_sources")])
def test_dated_row_has_three_fields_and_keeps_its_status(source_count, status):
    row = next(extract_dated_rows(iter(mix_sources(INDICES // 50 % source_count)), 1.8e9))
    time, features, still_score = row
    assert (time, features is None, still_score) == (1.8e9 + 8, source_count > 1, None)
    assert row.status == status


@pytest.mark.parametrize("seed", range(20))
def test_components_are_those_of_the_transitive_closure(seed):
    is_linked = np.random.default_rng(seed).random((60, 60)) < 0.001 * (1 + 2 * seed)
    is_linked |= is_linked.T
    closure = np.linalg.matrix_power(is_linked | np.eye(60, dtype=bool), 60)
    expected = sorted({tuple(np.flatnonzero(row)) for row in closure})
    assert [tuple(x) for x in _find_components(is_linked)] == expected
