"""Noise for a class whose blend would otherwise be almost one peer's prototype.

The seed is a hash of that prototype, so every node computes the same noise and no other site can.
See journal/single-peer-blends.md.
"""

import numpy as np
from numpy.typing import NDArray

from protoblend.aggregation.arithmetic import Floats, Rows, get_magnitude_bits, mix_bits
from protoblend.aggregation.native.averaging import MAX_FLOAT32
from protoblend.aggregation.native.jit import compile_inline, compile_subroutine
from protoblend.aggregation.native.simd import view_row
from protoblend.protocol.limits import CLASS_COUNT

# A class is masked if one holder has more weight than this.
MAX_UNMASKED_WEIGHT = 0.5
# The least squared norm of the noise, as a share of the larger of its two distances.
_MIN_DISTANCE_SHARE = 2.0**-10
# The least noise as a share of each value, so that float32 rounding cannot remove it. The fallback
# applies if neither the fleet nor the holder's other classes give a distance.
_MIN_VALUE_SHARE = 2.0**-16
_FALLBACK_VALUE_SHARE = 2.0**-3
# The hash skips exponents, so that scaling every prototype by a power of two scales the noise.
_SIGN_AND_MANTISSA_BITS = 0x807FFFFF
_EXPONENT_STEP, _EXPONENT_BITS = np.uint64(1 << 52), np.uint64(0x7FF << 52)
_SUPPORT_STEP = 1 << 50
_COUNTER_STEP = np.uint64(0x9E3779B97F4A7C15)


@compile_inline
def find_dominant_holder(
    weights: Floats, squared_norms: Floats, merges_copies: bool
) -> tuple[int, float]:
    """Return the rank of a holder and its weight, which is over MAX_UNMASKED_WEIGHT if any is.

    With `merges_copies`, holders with equal `squared_norms` count as one: the mean of copies of a
    prototype is that prototype.
    """
    # Integer reductions vectorize, and the bits of positive floats order like their values.
    max_bits = 0
    for rank in range(len(weights)):
        max_bits = max(max_bits, get_magnitude_bits(weights[rank]) if weights[rank] > 0 else 0)
    max_weight, heaviest, copy_count = np.int64(max_bits).view(np.float64), 0, 0
    while max_weight > 0 and weights[heaviest] != max_weight:
        heaviest += 1
    norm = squared_norms[heaviest]
    for rank in range(len(weights) if merges_copies else 0):
        copy_count += squared_norms[rank] == norm
    for rank in range(len(weights) if copy_count > 1 else 0):
        if squared_norms[rank] == norm and rank != heaviest:
            max_weight += weights[rank]
    return heaviest, max_weight


@compile_inline
def round_support(support: float) -> float:
    """Return `support` with 3 significant bits.

    The holders' weights depend on their sample counts, which the exact value would give away.
    """
    bits = np.float64(support).view(np.int64) + _SUPPORT_STEP // 2
    return float(np.int64(bits & -_SUPPORT_STEP).view(np.float64))


@compile_subroutine
def mask_class(
    row: Rows,
    records: NDArray[np.void],
    label: int,
    strength: float,
    fleet_scale: float,
    is_suspect: bool,
    is_checked: bool,
    feature_weights: Rows,
    noise_weights: Rows,
    is_bounded: bool,
) -> None:
    """Add uniform noise to the blended `row` of `label`. `records` are its main holder's.

    The noise's norm is `strength` times the distance between neighboring sites, or between the
    holder's adjacent classes if that is smaller, as it is in a fleet of unlike sites. If it
    `is_bounded`, it has lower bounds, because either distance can be 0.

    If the holder `is_suspect`, its distant classes do not set those bounds. Nor do its adjacent
    ones if the row `is_checked` against another site's.
    """
    dimension = len(feature_weights)
    prototype = view_row(records[label]["address"], dimension)
    adjacent_label, step, span = _measure_classes(records, label, feature_weights)
    adjacent_row = view_row(records[adjacent_label]["address"], dimension)
    step_amplitude_ratio = np.sqrt(dimension / step) if step > 0 else 0.0
    squared_norm = min(fleet_scale, step)
    if is_suspect:
        span = min(span, fleet_scale if is_checked else max(fleet_scale, step))
    if is_bounded:
        scale = fleet_scale if fleet_scale > 0 else span
        # `span` only limits the lower bound, since one wrong class can make it arbitrarily large.
        lower_bound = _MIN_DISTANCE_SHARE * min(max(scale, step), span)
        squared_norm = max(min(scale, step), lower_bound) if step > 0 else scale
    # A uniform int64 has variance 2^126 / 3. Rounding gives a sole holder one `strength`.
    amplitude = np.float32(strength) * np.sqrt(3.0 * squared_norm / dimension) * 2.0**-63
    min_share = _MIN_VALUE_SHARE if squared_norm > 0 else _FALLBACK_VALUE_SHARE
    # The amplitude is part of the seed, because two multiples of the same noise would reveal it.
    seed = _hash_row(prototype, np.float64(amplitude * (not is_bounded)).view(np.uint64))
    for index in range(dimension):
        counter = seed + np.uint64(index) * _COUNTER_STEP
        if not is_bounded:
            noise = np.int64(mix_bits(counter)) * amplitude / noise_weights[index]
        else:
            magnitude = abs(np.float64(prototype[index]))
            min_amplitude = strength * min_share * magnitude * 2.0**-63
            # Sites can agree on a feature in their shared classes, although it varies in others.
            feature_step = abs(np.float64(prototype[index]) - adjacent_row[index])
            step_amplitude = min(
                amplitude * feature_step * step_amplitude_ratio, amplitude / feature_weights[index]
            )
            feature_amplitude = max(amplitude / noise_weights[index], step_amplitude)
            noise = _draw_noise(counter, max(feature_amplitude, min_amplitude), magnitude)
        row[index] = max(min(row[index] + noise, MAX_FLOAT32), -MAX_FLOAT32)


@compile_subroutine
def _draw_noise(seed: np.uint64, amplitude: float, magnitude: float) -> float:
    """Return a uniform int64 times a power of two, whose mean square is that of `amplitude`.

    The draw depends only on `seed` and that power, relative to the masked value's `magnitude`. The
    amplitude varies from round to round, and new draws in each round would average out.
    """
    power = np.float64(amplitude).view(np.uint64) & _EXPONENT_BITS
    ratio = amplitude / np.uint64(power).view(np.float64)
    if ratio * ratio > 1.0 + 3.0 * 2.0**-64 * mix_bits(seed):
        power += _EXPONENT_STEP
    level = power - (np.float64(magnitude).view(np.uint64) & _EXPONENT_BITS)
    return float(np.int64(mix_bits(mix_bits(~seed) + level)) * np.uint64(power).view(np.float64))


@compile_subroutine
def _measure_classes(
    records: NDArray[np.void], label: int, feature_weights: Rows
) -> tuple[int, float, float]:
    """Return the holder's nearer adjacent class, and the squared distances from `label` to it and
    to the farther end class.

    For a holder of one class, they are `label`, infinity and 0.
    """
    first = previous = following = last = label
    for other in range(CLASS_COUNT):
        if records[other]["address"] != 0:
            first, previous = min(first, other), other if other < label else previous
            following, last = other if following == label < other else following, max(last, other)
    dimension = len(feature_weights)
    prototype = view_row(records[label]["address"], dimension)
    first_row = view_row(records[first]["address"], dimension)
    previous_row = view_row(records[previous]["address"], dimension)
    following_row = view_row(records[following]["address"], dimension)
    last_row = view_row(records[last]["address"], dimension)
    to_first = to_previous = to_following = to_last = 0.0
    for index in range(dimension):
        value, weight = np.float64(prototype[index]), feature_weights[index]
        to_first += ((value - first_row[index]) * weight) ** 2
        to_previous += ((value - previous_row[index]) * weight) ** 2
        to_following += ((value - following_row[index]) * weight) ** 2
        to_last += ((value - last_row[index]) * weight) ** 2
    span = max(to_first, to_previous, to_following, to_last)
    to_previous = to_previous if previous < label else np.inf
    to_following = to_following if following > label else np.inf
    adjacent_label = previous if to_previous <= to_following else following
    return adjacent_label, min(to_previous, to_following), span


@compile_subroutine
def _hash_row(row: Rows, seed: np.uint64) -> np.uint64:
    for index in range(len(row)):
        bits = np.uint64(np.float32(row[index]).view(np.uint32) & _SIGN_AND_MANTISSA_BITS)
        seed += mix_bits((bits | np.uint64(index) << np.uint64(32)) + _COUNTER_STEP)
    return mix_bits(seed)
