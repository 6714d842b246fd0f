"""Reduces the packets of one step to a fixed grid of time bins, free of gain.

A stream is about 20 MHz of one antenna pair. Its shape is its amplitudes divided by their mean,
which gain control and transmit power do not affect.
"""

import functools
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
# Evenly spaced times lie on the bins' edges, where rounding would put two packets into one bin.
_TIME_TOLERANCE_SECONDS = 1e-6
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


class Streams(NamedTuple):
    """The packets of one step and link, in order."""

    times: NDArray[np.float64]
    # `[stream, packet, subcarrier]`.
    amplitudes: Floats
    # `[stream, subcarrier]`: whether the subcarrier carries a signal.
    is_used: NDArray[np.bool_]
    # The number of consecutive streams that belong to one antenna pair.
    band_count: int

    def select_packets(self, indices: NDArray[np.intp]) -> "Streams":
        if len(indices) == len(self.times):
            return self
        amplitudes = self.amplitudes[:, indices]
        is_used = _find_used_subcarriers(amplitudes)
        return Streams(self.times[indices], amplitudes, is_used, self.band_count)


def bin_packets(streams: Streams, start_time: float) -> Bins:
    """`streams` has the packets of one source within the step from `start_time`."""
    times, amplitudes, is_used, _ = streams
    weights = (is_used / np.maximum(is_used.sum(axis=1, keepdims=True), 1)).astype(np.float32)
    gains = amplitudes @ weights[..., None]
    is_kept = gains[..., 0] > 0
    shapes = amplitudes / np.where(gains > 0, gains, np.inf)
    np.minimum(shapes, 2 * _MAX_LEVEL_RATIO, out=shapes)
    positions = (times - start_time + _TIME_TOLERANCE_SECONDS) / BIN_SECONDS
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
    is_used = 2 * np.sum([step.is_used for step in present], axis=0) > len(present)
    if not (has_signal := is_used.sum(axis=1) >= MIN_SUBCARRIER_COUNT).any():
        return None
    if len(present) < len(steps):
        empty = Bins(present[0].shapes * 0, present[0].offsets * np.nan, present[0].is_used)
        present = [step or empty for step in steps]
    shapes = np.concatenate([step.shapes for step in present], axis=1)
    offsets = np.concatenate([step.offsets for step in present], axis=1)
    if not has_signal.all():
        shapes, offsets, is_used = shapes[has_signal], offsets[has_signal], is_used[has_signal]
    # The steps may have used other subcarriers for their gains.
    shapes *= is_used[:, None]
    sums = shapes @ np.ones((shapes.shape[2], 1), np.float32)
    shapes *= is_used.sum(axis=1, dtype=np.float32)[:, None, None] / np.where(sums, sums, np.inf)
    is_filled = (sums > 0).astype(np.float32)
    means = is_filled.mT @ shapes / np.maximum(is_filled.sum(axis=1, keepdims=True), 1)
    shapes -= is_filled * means
    return Bins(shapes, np.where(sums[..., 0] > 0, offsets, np.nan), is_used)


def split_streams(packets: Sequence[Packet]) -> Streams | None:
    """`packets` have one layout and shape. Returns None if too few of them are measurements."""
    if len(packets) < MIN_STEP_PACKET_COUNT:
        return None
    first = packets[0]
    pair_count, subcarrier_count = first.amplitudes.shape
    band_count, columns, invalid_columns = _select_columns(
        subcarrier_count, first.band_count, first.invalid_indices
    )
    if len(columns) < subcarrier_count:
        amplitudes = np.array([packet.amplitudes.take(columns, axis=1) for packet in packets])
    else:
        amplitudes = np.array([packet.amplitudes for packet in packets])
    amplitudes[..., invalid_columns] = 0
    times = np.array([packet.time for packet in packets])
    values = amplitudes.reshape(len(packets), -1)
    # A receiver without a new measurement reports zeros, or repeats its last one.
    is_new = np.asarray(values.any(axis=1))
    is_new[1:] &= (values[1:] != values[:-1]).any(axis=1)
    if not is_new.all():
        times, values = times[is_new], values[is_new]
        if len(times) < MIN_STEP_PACKET_COUNT:
            return None
    amplitudes = values.reshape(len(times), pair_count * band_count, -1).swapaxes(0, 1)
    amplitudes = np.ascontiguousarray(amplitudes)
    return Streams(times, amplitudes, _find_used_subcarriers(amplitudes), band_count)


@functools.lru_cache(64)
def _select_columns(
    subcarrier_count: int, band_count: int, invalid_indices: tuple[int, ...]
) -> tuple[int, NDArray[np.intp], NDArray[np.intp]]:
    """Return the number of bands, the subcarriers to keep, and which of those are invalid."""
    band_count = min(band_count, max(subcarrier_count // (2 * MIN_SUBCARRIER_COUNT), 1))
    width = subcarrier_count // band_count
    stride = -(-width // _MAX_SUBCARRIER_COUNT)
    columns = (np.arange(band_count)[:, None] * width + np.arange(0, width, stride)).ravel()
    return band_count, columns, np.flatnonzero(np.isin(columns, invalid_indices))


def _find_used_subcarriers(amplitudes: Floats) -> NDArray[np.bool_]:
    """Null and guard subcarriers are constant, near zero or arbitrarily large."""
    sample = np.sort(amplitudes[:, :: max(amplitudes.shape[1] // 16, 1)], axis=1)
    levels = np.where(sample[:, 0] < sample[:, -1], sample[:, sample.shape[1] // 2], 0)
    # The median of the positive levels.
    indices = -1 - (levels > 0).sum(axis=1) // 2
    typical = np.sort(levels)[np.arange(len(levels)), indices, None]
    is_used = (levels > typical / _MAX_LEVEL_RATIO) & (levels / _MAX_LEVEL_RATIO < typical)
    has_signal = is_used.sum(axis=1, keepdims=True) >= MIN_SUBCARRIER_COUNT
    typical = np.where(has_signal, typical, 0)
    return np.asarray(is_used & (typical > typical.max() / _MAX_LEVEL_RATIO))
