"""Noise for a class whose blend would otherwise be almost one peer's prototype.

The seed is a hash of that prototype, so every node computes the same noise and no other site can.
See journal/single-peer-blends.md.
"""

import numpy as np
from numpy.typing import NDArray

from protoblend.aggregation.arithmetic import MAX_FLOAT32, Rows
from protoblend.aggregation.native.jit import compile_subroutine
from protoblend.aggregation.native.simd import view_row
from protoblend.protocol.limits import CLASS_COUNT

# A class is masked if one holder has more weight than this.
MAX_UNMASKED_WEIGHT = 0.5
# The hash skips exponents, so that scaling every prototype by a power of two scales the noise.
_SIGN_AND_MANTISSA_BITS = 0x807FFFFF
_COUNTER_STEP = np.uint64(0x9E3779B97F4A7C15)


@compile_subroutine
def mask_class(
    row: Rows,
    records: NDArray[np.void],
    label: int,
    strength: float,
    fleet_scale: float,
    feature_weights: Rows,
) -> None:
    """Add uniform noise to the blended `row` of `label`. `records` are its main holder's.

    The noise's norm is `strength` times the distance between neighboring sites, or between the
    holder's adjacent classes if that is smaller, as it is in a fleet of unlike sites.
    """
    dimension = len(feature_weights)
    prototype, squared_norm = view_row(records[label]["address"], dimension), fleet_scale
    for step in (-1, 1):
        other = label + step
        while 0 <= other < CLASS_COUNT and records[other]["address"] == 0:
            other += step
        if 0 <= other < CLASS_COUNT:
            other_row, total = view_row(records[other]["address"], dimension), 0.0
            for index in range(dimension):
                scaled = (np.float64(prototype[index]) - other_row[index]) * feature_weights[index]
                total += scaled * scaled
            squared_norm = min(squared_norm, total)
    # A uniform int64 has variance 2^126 / 3. Rounding gives a sole holder one `strength`.
    amplitude = np.float32(strength) * np.sqrt(3.0 * squared_norm / dimension) * 2.0**-63
    # `amplitude` is part of the seed, because two multiples of the same noise would reveal it.
    seed = _hash_row(prototype, np.float64(amplitude).view(np.uint64))
    for index in range(dimension):
        noise = np.int64(_mix_bits(seed + np.uint64(index) * _COUNTER_STEP)) * amplitude
        value = row[index] + noise / feature_weights[index]
        row[index] = max(min(value, MAX_FLOAT32), -MAX_FLOAT32)


@compile_subroutine
def _hash_row(row: Rows, seed: np.uint64) -> np.uint64:
    for index in range(len(row)):
        bits = np.uint64(np.float32(row[index]).view(np.uint32) & _SIGN_AND_MANTISSA_BITS)
        seed += _mix_bits((bits | np.uint64(index) << np.uint64(32)) + _COUNTER_STEP)
    return _mix_bits(seed)


@compile_subroutine
def _mix_bits(bits: np.uint64) -> np.uint64:
    """Return the output function of the SplitMix64 generator."""
    bits = (bits ^ bits >> np.uint64(30)) * np.uint64(0xBF58476D1CE4E5B9)
    bits = (bits ^ bits >> np.uint64(27)) * np.uint64(0x94D049BB133111EB)
    return bits ^ bits >> np.uint64(31)
