"""The strategies by name, and their parameters."""

from collections.abc import Callable, Mapping
from typing import Any, NamedTuple

from protoblend.aggregation.baselines import fedapa, fedproto
from protoblend.aggregation.peer import blender as peer
from protoblend.aggregation.peer import rule
from protoblend.aggregation.sites import Blender, SiteTable
from protoblend.protocol.rounds import NEWEST_ALGORITHM_VERSION

SUPPORTED_ALGORITHM_VERSIONS = frozenset(range(1, NEWEST_ALGORITHM_VERSION + 1))


class _Strategy(NamedTuple):
    blender_type: Callable[[SiteTable, Any, int], Blender]
    parameters_type: Callable[..., object]
    # Inclusive. A parameter with integer bounds must be an integer.
    parameter_ranges: Mapping[str, tuple[float, float]]


_STRATEGIES = {
    "peer": _Strategy(peer.PeerBlender, rule.PeerParameters, rule.PARAMETER_RANGES),
    "fedapa": _Strategy(fedapa.FedApaBlender, fedapa.FedApaParameters, fedapa.PARAMETER_RANGES),
    "fedproto": _Strategy(fedproto.FedProtoBlender, fedproto.FedProtoParameters, {}),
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
    ranges = _STRATEGIES[strategy].parameter_ranges
    for key, value in parameters.items():
        if algorithm_version == 1 and key in rule.VERSION_2_PARAMETERS:
            raise ValueError(f"parameter {key!r} needs algorithm_version 2 or later")
        if key not in ranges:
            raise ValueError(
                f"parameter {key!r} is unknown; strategy {strategy!r} has "
                f"{', '.join(ranges) or 'no parameters'}"
            )
        minimum, maximum = ranges[key]
        is_integer = isinstance(minimum, int)
        if not minimum <= value <= maximum or (is_integer and value % 1):
            raise ValueError(
                f"parameter {key!r} is {value}; expected "
                f"{'an integer' if is_integer else 'a number'} from {minimum:g} to {maximum:g}"
            )


def create_blender(
    strategy: str, parameters: Mapping[str, float], table: SiteTable, thread_count: int
) -> Blender:
    """Prepare `strategy` for `table`. `parameters` must have passed `validate_parameters`."""
    blender_type, parameters_type, _ = _STRATEGIES[strategy]
    values = parameters_type(**{key: float(value) for key, value in parameters.items()})
    return blender_type(table, values, thread_count)
