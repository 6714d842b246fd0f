"""The strategies by name, and their parameters."""

import functools
from collections.abc import Callable, Mapping
from typing import Any, NamedTuple

from protoblend.aggregation.baselines import fedapa, fedproto
from protoblend.aggregation.peer import rule
from protoblend.aggregation.peer.blender import PeerBlender
from protoblend.aggregation.peer.space import PeerSpace
from protoblend.aggregation.references import (
    FIRST_REFERENCE_VERSION,
    REFERENCE_COUNT_PARAMETER,
    REFERENCE_COUNT_RANGE,
)
from protoblend.aggregation.sites import Blender, Recipients, SiteTable
from protoblend.aggregation.versions import STAGES
from protoblend.protocol.rounds import NEWEST_ALGORITHM_VERSION

SUPPORTED_ALGORITHM_VERSIONS = frozenset(STAGES)

# Takes the recipients and a thread count.
BlenderFactory = Callable[[Recipients, int], Blender]


class _Strategy(NamedTuple):
    space_type: Callable[[SiteTable, Any, int], object]
    blender_type: Callable[[Any, Recipients, int], Blender]
    parameters_type: Callable[..., object]
    # Inclusive. A parameter with integer bounds must be an integer.
    parameter_ranges: Mapping[str, tuple[float, float]]


_STRATEGIES = {
    "peer": _Strategy(PeerSpace, PeerBlender, rule.PeerParameters, rule.PARAMETER_RANGES),
    "fedapa": _Strategy(
        fedapa.FedApaSpace, fedapa.FedApaBlender, fedapa.FedApaParameters, fedapa.PARAMETER_RANGES
    ),
    "fedproto": _Strategy(
        fedproto.ClassMeans, fedproto.FedProtoBlender, fedproto.FedProtoParameters, {}
    ),
}
# The algorithm version that introduced each parameter, if it is not 1.
_FIRST_VERSIONS = dict.fromkeys(rule.VERSION_2_PARAMETERS, 2) | {
    REFERENCE_COUNT_PARAMETER: FIRST_REFERENCE_VERSION
}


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
    if strategy not in _STRATEGIES:
        raise ValueError(f"strategy is {strategy!r}; expected one of {', '.join(_STRATEGIES)}")
    ranges = dict(_STRATEGIES[strategy].parameter_ranges)
    ranges[REFERENCE_COUNT_PARAMETER] = REFERENCE_COUNT_RANGE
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


def prepare_space(
    strategy: str, parameters: Mapping[str, float], references: SiteTable, thread_count: int
) -> BlenderFactory:
    """Prepare `strategy` for a space. `parameters` must have passed `validate_parameters`."""
    space_type, blender_type, parameters_type, ranges = _STRATEGIES[strategy]
    values = {key: float(value) for key, value in parameters.items() if key in ranges}
    space = space_type(references, parameters_type(**values), thread_count)
    return functools.partial(blender_type, space)
