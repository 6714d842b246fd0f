"""The valid parameters of each strategy. Their meanings and defaults are in `aggregation`."""

from collections.abc import Mapping

from protoblend.protocol.rounds import NEWEST_ALGORITHM_VERSION

# Inclusive. A parameter with integer bounds must be an integer.
_Ranges = dict[str, tuple[float, float]]

SUPPORTED_ALGORITHM_VERSIONS = frozenset(range(1, NEWEST_ALGORITHM_VERSION + 1))
# From this version, every strategy takes its peers from a reference set of bounded size.
FIRST_REFERENCE_VERSION = 3
REFERENCE_COUNT_PARAMETER = "reference_count"
_REFERENCE_COUNT_RANGE = (1, 2**20)
_PEER_RANGES: _Ranges = {
    "peer_count": (1, 256),
    "half_weight_samples": (0.0, 1e6),
    "sharpness": (1e-3, 1e3),
    "max_exponent": (0.0, 16.0),
    "abstention_ratio": (1.0, 1e12),
    "overlap_penalty": (0.0, 1e3),
    "outlier_ratio": (1.0, 1e12),
    "alignment": (0.0, 0.99),
    "masking": (0.0, 1e3),
    "min_cold_start_peers": (1, 256),
    "all_pairs_limit": (0, 2**31),
    "candidate_count": (32, 16384),
    "room_type_penalty": (0.0, 1e6),
}
PARAMETER_RANGES: dict[str, _Ranges] = {
    "peer": _PEER_RANGES,
    # A cosine distance is at most 2, and the kernel's exponential takes up to 400.
    "fedapa": {"temperature": (2 / 400, 1e6)},
    "fedproto": {},
}
# The algorithm version that introduced each parameter, if it is not 1.
_FIRST_VERSIONS = dict.fromkeys(("all_pairs_limit", "candidate_count", "room_type_penalty"), 2)
_FIRST_VERSIONS[REFERENCE_COUNT_PARAMETER] = FIRST_REFERENCE_VERSION


def select_parameters(parameters: Mapping[str, float], algorithm_version: int) -> dict[str, float]:
    """Return `parameters` without those that only a later algorithm version has."""
    return {
        key: value
        for key, value in parameters.items()
        if _FIRST_VERSIONS.get(key, 1) <= algorithm_version
    }


def validate_parameters(
    strategy: str,
    parameters: Mapping[str, float],
    algorithm_version: int = NEWEST_ALGORITHM_VERSION,
) -> None:
    """Raise `ValueError` unless `strategy` gives finite blends with `parameters` for any input."""
    if algorithm_version not in SUPPORTED_ALGORITHM_VERSIONS:
        raise ValueError(
            f"algorithm_version is {algorithm_version}; this release supports "
            f"{sorted(SUPPORTED_ALGORITHM_VERSIONS)}"
        )
    if strategy not in PARAMETER_RANGES:
        raise ValueError(f"strategy is {strategy!r}; expected one of {', '.join(PARAMETER_RANGES)}")
    ranges = dict(PARAMETER_RANGES[strategy])
    ranges[REFERENCE_COUNT_PARAMETER] = _REFERENCE_COUNT_RANGE
    for key, value in parameters.items():
        if algorithm_version < (first_version := _FIRST_VERSIONS.get(key, 1)):
            raise ValueError(f"parameter {key!r} needs algorithm_version {first_version} or later")
        if key not in ranges:
            raise ValueError(
                f"parameter {key!r} is unknown; strategy {strategy!r} has {', '.join(ranges)}"
            )
        minimum, maximum = ranges[key]
        is_integer = isinstance(minimum, int)
        if not minimum <= value <= maximum or (is_integer and value % 1):
            raise ValueError(
                f"parameter {key!r} is {value}; expected "
                f"{'an integer' if is_integer else 'a number'} from {minimum:g} to {maximum:g}"
            )
