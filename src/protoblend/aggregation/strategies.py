"""The strategies by name."""

import functools
from collections.abc import Callable, Mapping
from typing import Any, NamedTuple

import numpy as np

from protoblend.aggregation.baselines import fedapa, fedproto
from protoblend.aggregation.peer.blender import PeerBlender
from protoblend.aggregation.peer.planning import plan_peer_tiles
from protoblend.aggregation.peer.rule import PeerParameters
from protoblend.aggregation.peer.space import PeerSpace
from protoblend.aggregation.sites import (
    Batch,
    Blender,
    PlannedTile,
    Recipients,
    SiteTable,
    split_evenly,
)
from protoblend.protocol.parameters import PARAMETER_RANGES


class PreparedStrategy(NamedTuple):
    # Takes a tile size and a thread count. Returns the tiles that are cheapest to compute.
    plan_tiles: Callable[[Batch, int, int], list[PlannedTile]]
    # Takes the recipients of one tile, and their cell.
    create_blender: Callable[[Recipients, int], Blender]


def _plan_even_tiles(
    space: object, batch: Batch, tile_size: int, thread_count: int
) -> list[PlannedTile]:
    return [(0, sites) for sites in split_evenly(np.arange(batch.site_count), tile_size)]


# The type of the parameters and of the prepared space, and the fields of `PreparedStrategy`.
_STRATEGIES: dict[str, tuple[Any, Any, Any, Any]] = {
    "peer": (PeerParameters, PeerSpace, plan_peer_tiles, PeerBlender),
    "fedapa": (fedapa.FedApaParameters, fedapa.FedApaSpace, _plan_even_tiles, fedapa.FedApaBlender),
    "fedproto": (
        fedproto.FedProtoParameters,
        fedproto.ClassMeans,
        _plan_even_tiles,
        fedproto.FedProtoBlender,
    ),
}


def prepare_space(
    strategy: str, parameters: Mapping[str, float], references: SiteTable, thread_count: int
) -> PreparedStrategy:
    """`parameters` must be valid."""
    parameters_type, space_type, *functions = _STRATEGIES[strategy]
    values = {
        key: float(parameters[key]) for key in PARAMETER_RANGES[strategy] if key in parameters
    }
    space = space_type(references, parameters_type(**values), thread_count)
    return PreparedStrategy._make(functools.partial(function, space) for function in functions)
