"""The strategies by name."""

import functools
from collections.abc import Callable, Mapping
from typing import Any

from protoblend.aggregation.baselines import fedapa, fedproto
from protoblend.aggregation.peer.blender import PeerBlender
from protoblend.aggregation.peer.rule import PeerParameters
from protoblend.aggregation.peer.space import PeerSpace
from protoblend.aggregation.sites import Blender, Recipients, SiteTable
from protoblend.protocol.parameters import PARAMETER_RANGES

# The types of the prepared space, of the blender and of the parameters.
_STRATEGIES: dict[str, tuple[Any, Callable[..., Blender], Any]] = {
    "peer": (PeerSpace, PeerBlender, PeerParameters),
    "fedapa": (fedapa.FedApaSpace, fedapa.FedApaBlender, fedapa.FedApaParameters),
    "fedproto": (fedproto.ClassMeans, fedproto.FedProtoBlender, fedproto.FedProtoParameters),
}


def prepare_space(
    strategy: str, parameters: Mapping[str, float], references: SiteTable, thread_count: int
) -> Callable[[Recipients, int], Blender]:
    """Return a function of the recipients and a thread count. `parameters` must be valid."""
    space_type, blender_type, parameters_type = _STRATEGIES[strategy]
    values = {
        key: float(parameters[key]) for key in PARAMETER_RANGES[strategy] if key in parameters
    }
    space = space_type(references, parameters_type(**values), thread_count)
    return functools.partial(blender_type, space)
