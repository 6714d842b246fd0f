"""How room types limit a site's peers, and the classes of its blend.

A peer without a type matches every type, and a site without one is not limited.
"""

from protoblend.aggregation.arithmetic import Floats, Integers
from protoblend.aggregation.native.jit import compile_kernel
from protoblend.aggregation.peer.rule import Preferences
from protoblend.aggregation.peer.search.distances import (
    NO_PEER_KEY,
    SITE_MASK,
    decode_distance,
    encode_key,
)
from protoblend.aggregation.peer.search.room_types import MIN_PEER_COUNT, SiteTypes
from protoblend.aggregation.peer.search.selection import Selection
from protoblend.aggregation.peer.search.type_classifier import NO_TYPE, Flags
from protoblend.protocol.limits import CLASS_COUNT

# A type's range of counts is known from this many selected prototypes of occupied rooms.
_MIN_RANGE_EVIDENCE = 10


@compile_kernel
def penalize_keys(
    keys: Integers,
    types: SiteTypes,
    needs_own_type: Flags,
    peer_types: Integers,
    limits: Floats,
    preferences: Preferences,
) -> None:
    """Multiply the distances in `keys` by the factors in `preferences`.

    A site with too few peers of its type within its limit uses other types without a penalty. One
    that `needs_own_type` uses them only if its cohort is beyond its limit, which shows a wrong tag.
    """
    for query in range(len(keys)):
        query_keys, own_type = keys[query], types.indices[query]
        deficit, limit, match_count = preferences.deficits[query], limits[query], 0
        if deficit == 0 and not needs_own_type[query]:
            continue
        for column in range(len(query_keys)):
            key = query_keys[column]
            distance = decode_distance(key) * (1.0 + deficit * preferences.peer_penalties[column])
            query_keys[column] = encode_key(distance, key & SITE_MASK)
            match_count += (peer_types[column] == own_type) & (distance <= limit)
        is_exclusive = needs_own_type[query] and (match_count > 0 or not types.has_cohort[query])
        if own_type == NO_TYPE or (match_count < MIN_PEER_COUNT and not is_exclusive):
            continue
        factor, min_key = preferences.room_type_factors[query], NO_PEER_KEY if is_exclusive else 0
        for column in range(len(query_keys)):
            key, peer_type = query_keys[column], peer_types[column]
            penalized = max(encode_key(decode_distance(key) * factor, key & SITE_MASK), min_key)
            is_other = (peer_type != own_type) & (peer_type != NO_TYPE)
            query_keys[column] = penalized if is_other else key


@compile_kernel
def limit_classes(
    types: Integers,
    peer_types: Integers,
    own_addresses: Integers,
    estimates_range: bool,
    selection: Selection,
    support: Floats,
) -> None:
    """Leave out each site's classes above those that it or a holder of its type has.

    A blend's highest class limits the site's counts, and a small room may be near large ones. With
    few such holders, the limit applies only if `estimates_range`. It then has a margin: the mean
    gap between the known classes, as for the maximum of a uniform distribution.
    """
    for query in range(len(types)):
        own_type, max_label, class_count, evidence = types[query], 0, 0, 0
        if own_type == NO_TYPE:
            continue
        for label in range(CLASS_COUNT - 1, 0, -1):
            holder_count = 0
            for rank in range(selection.counts[label, query]):
                peer_type = peer_types[selection.keys[label, query, rank] & SITE_MASK]
                holder_count += peer_type in (own_type, NO_TYPE)
            if holder_count > 0 or own_addresses[query, label] != 0:
                max_label, class_count = max(max_label, label), class_count + 1
            evidence += holder_count
            if evidence >= _MIN_RANGE_EVIDENCE:
                break
        if evidence < _MIN_RANGE_EVIDENCE:
            if not estimates_range or class_count == 0:
                continue
            max_label += max_label // class_count - 1
        for label in range(max_label + 1, CLASS_COUNT):
            support[query, label] = selection.counts[label, query] = 0
