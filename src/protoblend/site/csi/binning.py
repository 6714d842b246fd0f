"""Reduces the packets of one step to a fixed grid of time bins, free of gain and outliers.

A stream is about 20 MHz of one antenna pair. Its shape is its amplitudes divided by their mean,
which gain control and transmit power do not affect.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from protoblend.site.csi.packets import Packet

STEP_SECONDS, BIN_SECONDS = 2.0, 0.04
STEP_BIN_COUNT = round(STEP_SECONDS / BIN_SECONDS)
MIN_SUBCARRIER_COUNT = 12
MIN_STEP_PACKET_COUNT = 4
_MAX_SUBCARRIER_COUNT = 64
# A subcarrier or stream that is this many times weaker than the others holds only noise.
_MAX_LEVEL_RATIO = 5

Floats = NDArray[np.float32]


class Bins(NamedTuple):
    # `[stream, bin, subcarrier]`: the mean shape, or zeros.
    shapes: Floats
    # `[stream, bin]`: the mean time of the bin's packets from its start, in bins. NaN without any.
    offsets: Floats
    # `[stream, subcarrier]`: whether the subcarrier carries a signal.
    is_used: NDArray[np.bool_]


def bin_packets(packets: Sequence[Packet], start_time: float) -> Bins:
    """`packets` have one layout and shape, and are in order within the step from `start_time`."""
    amplitudes = _split_streams(packets)
    is_used = _find_used_subcarriers(amplitudes)
    weights = (is_used / np.maximum(is_used.sum(axis=1, keepdims=True), 1)).astype(np.float32)
    gains = amplitudes @ weights[..., None]
    is_kept = gains[..., 0] > 0
    shapes = np.minimum(amplitudes / np.where(gains > 0, gains, np.inf), 2 * _MAX_LEVEL_RATIO)

    # An outlier is far from both of its neighbours, which agree with each other.
    def measure_distances(lag: int) -> Floats:
        return np.asarray(np.abs(shapes[:, lag:] - shapes[:, :-lag]) @ weights[..., None])[..., 0]

    steps, spans = measure_distances(1), measure_distances(2)
    typical_steps = _compute_medians(steps)
    is_kept[:, 1:-1] &= np.minimum(steps[:, 1:], steps[:, :-1]) <= 2 * np.maximum(
        spans, typical_steps
    )
    # The first and the last packet are compared with their two nearest packets.
    is_kept[:, [0, -1]] &= np.minimum(steps[:, [0, -1]], spans[:, [0, -1]]) <= 2 * np.maximum(
        steps[:, [1, -2]], typical_steps
    )
    positions = (np.array([packet.time for packet in packets]) - start_time) / BIN_SECONDS
    indices = np.minimum(positions.astype(int), STEP_BIN_COUNT - 1)
    members = ((indices == np.arange(STEP_BIN_COUNT)[:, None]) & is_kept[:, None]).astype(
        np.float32
    )
    packet_counts = members.sum(axis=2, keepdims=True)
    members /= np.maximum(packet_counts, 1)
    offsets = members @ (positions - indices).astype(np.float32)
    return Bins(members @ shapes, np.where(packet_counts[..., 0], offsets, np.nan), is_used)


def join_bins(steps: Sequence[Bins | None]) -> Bins | None:
    """Join consecutive steps, and centre each subcarrier. Streams without a signal are left out."""
    if not (present := [step for step in steps if step]):
        return None
    empty = Bins(present[0].shapes * 0, present[0].offsets * np.nan, present[0].is_used)
    is_used = np.mean([step.is_used for step in present], axis=0) > 0.5
    if not (has_signal := is_used.sum(axis=1) >= MIN_SUBCARRIER_COUNT).any():
        return None
    shapes = np.concatenate([(step or empty).shapes[has_signal] for step in steps], axis=1)
    offsets = np.concatenate([(step or empty).offsets[has_signal] for step in steps], axis=1)
    is_used = is_used[has_signal]
    # The steps may have used other subcarriers for their gains.
    shapes *= is_used[:, None]
    sums = shapes @ np.ones((shapes.shape[2], 1), np.float32)
    shapes *= is_used.sum(axis=1, dtype=np.float32)[:, None, None] / np.where(sums, sums, np.inf)
    is_filled = (sums > 0).astype(np.float32)
    means = is_filled.mT @ shapes / np.maximum(is_filled.sum(axis=1, keepdims=True), 1)
    shapes -= is_filled * means
    return Bins(shapes, np.where(sums[..., 0] > 0, offsets, np.nan), is_used)


def _split_streams(packets: Sequence[Packet]) -> Floats:
    """Return `[stream, packet, subcarrier]`."""
    first = packets[0]
    pair_count, subcarrier_count = first.amplitudes.shape
    band_count = min(first.band_count, max(subcarrier_count // (2 * MIN_SUBCARRIER_COUNT), 1))
    width = subcarrier_count // band_count
    stride = -(-width // _MAX_SUBCARRIER_COUNT)
    columns = (np.arange(band_count)[:, None] * width + np.arange(0, width, stride)).ravel()
    if stride > 1:
        amplitudes = np.array([packet.amplitudes.take(columns, axis=1) for packet in packets])
    else:
        amplitudes = np.array([packet.amplitudes for packet in packets])[..., : len(columns)]
    amplitudes[..., : -(-first.invalid_count // stride)] = 0
    streams = amplitudes.reshape(len(packets), pair_count * band_count, -1).swapaxes(0, 1)
    return np.ascontiguousarray(streams)


def _find_used_subcarriers(amplitudes: Floats) -> NDArray[np.bool_]:
    """Null and guard subcarriers are constant, near zero or arbitrarily large."""
    sample = np.sort(amplitudes[:, :: max(amplitudes.shape[1] // 16, 1)], axis=1)
    levels = np.where(sample[:, 0] < sample[:, -1], sample[:, sample.shape[1] // 2], 0)
    # The median of the positive levels.
    indices = -1 - np.count_nonzero(levels, axis=1)[:, None] // 2
    typical = np.take_along_axis(np.sort(levels), indices, axis=1)
    is_used = (levels > typical / _MAX_LEVEL_RATIO) & (levels / _MAX_LEVEL_RATIO < typical)
    has_signal = is_used.sum(axis=1, keepdims=True) >= MIN_SUBCARRIER_COUNT
    typical = np.where(has_signal, typical, 0)
    return np.asarray(is_used & (typical > typical.max() / _MAX_LEVEL_RATIO))


def _compute_medians(values: Floats) -> Floats:
    return np.sort(values)[:, values.shape[1] // 2, None]
