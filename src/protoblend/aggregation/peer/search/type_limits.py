"""How room types limit a site's peers, and the classes of its blend.

A peer without a type matches every type, and a site without one is not limited.
"""

from typing import NamedTuple

import numpy as np

from protoblend.aggregation.arithmetic import Floats, Integers
from protoblend.aggregation.native.jit import compile_inline, compile_kernel, compile_subroutine
from protoblend.aggregation.peer.rule import BANDWIDTH_RANK, MAX_WELL_LABELLED_PENALTY, Preferences
from protoblend.aggregation.peer.search.distances import (
    NO_PEER_KEY,
    SITE_MASK,
    decode_distance,
    encode_key,
)
from protoblend.aggregation.peer.search.room_types import MIN_PEER_COUNT, SiteTypes
from protoblend.aggregation.peer.search.selection import Selection
from protoblend.aggregation.peer.search.type_classifier import NO_TYPE, Flags
from protoblend.aggregation.peer.search.unlike_curves import remove_unlike_types
from protoblend.aggregation.quantization import SiteRows
from protoblend.protocol.limits import CLASS_COUNT

# A type's range of counts is known from this many selected prototypes of occupied rooms.
_MIN_RANGE_EVIDENCE = 10
# A site that needs its own type uses no other if this many peers of it are within its limit.
_SUFFICIENT_PEER_COUNT = 16
# The third nearest site sets the bandwidth, so a cohort of two or three would reach any other type.
_MAX_OTHER_TYPE_RATIO = 16.0
_MAX_KEY = (1 << 63) - 1


class TypeRules(NamedTuple):
    """The inputs of `apply_type_rules` for the queries of one tile."""

    # `[query]`
    types: SiteTypes
    # Whether the site has no occupied class against which it could check a blend.
    needs_own_type: Flags
    # The site's highest class, or 0 if it keeps other types although its own is sufficient.
    highest_labels: Integers
    other_limits: Floats
    preferences: Preferences
    # `[column]`
    peer_types: Integers
    peer_masks: Integers
    trusts_types: bool
    # The following are for `remove_unlike_types`.
    compares_curves: bool
    peers: SiteRows
    feature_weights: Floats
    own_keys: Integers


_NO_FLAGS, _NO_INTEGERS, _NO_FLOATS = np.empty(0, np.bool_), np.empty(0, np.int64), np.empty(0)
# Has no query, but the same compiled type.
NO_TYPE_RULES = TypeRules(
    SiteTypes(_NO_INTEGERS, _NO_FLAGS, _NO_FLAGS),
    _NO_FLAGS,
    _NO_INTEGERS,
    _NO_FLOATS,
    Preferences._make([_NO_FLOATS] * len(Preferences._fields)),
    _NO_INTEGERS,
    _NO_INTEGERS,
    False,
    False,
    SiteRows(_NO_INTEGERS[None], _NO_FLOATS[None], _NO_INTEGERS),
    _NO_FLOATS,
    _NO_INTEGERS,
)


def mark_other_types(types: Integers, peer_types: Integers) -> Flags:
    """Return `[query, peer]`: whether both have a type, and the types differ."""
    own_types = types[:, None]
    return np.asarray((own_types != peer_types) & (own_types != NO_TYPE) & (peer_types != NO_TYPE))


@compile_subroutine
def apply_type_rules(keys: Integers, query: int, limit: float, rules: TypeRules) -> None:
    """Penalize and remove the `keys` of `query`. Those beyond `limit` are undefined afterwards.

    A site with too few peers of its type within its limit uses other types without a penalty. One
    that `needs_own_type` does so only if its cohort is beyond its limit, which shows a wrong tag.
    """
    own_type, peer_types, preferences = (
        rules.types.indices[query],
        rules.peer_types,
        rules.preferences,
    )
    max_other_key, has_others = _MAX_KEY, False
    if own_type != NO_TYPE:
        max_other_key, has_others = _limit_other_types(keys, query, limit, rules)
    deficit, needs_own_type = preferences.deficits[query], rules.needs_own_type[query]
    match_count = 0
    for column in range(len(keys) if deficit > 0 or own_type != NO_TYPE else 0):
        key = keys[column]
        is_removed = (key > max_other_key) & (not is_type_match(peer_types[column], own_type))
        key = NO_PEER_KEY if is_removed else key
        distance = decode_distance(key) * (1.0 + deficit * preferences.peer_penalties[column])
        keys[column] = encode_key(distance, key & SITE_MASK)
        match_count += (peer_types[column] == own_type) & (distance <= limit)
    if not has_others or not (deficit > 0 or needs_own_type):
        return
    is_restricted = needs_own_type and (match_count > 0 or not rules.types.has_cohort[query])
    has_few_peers = MIN_PEER_COUNT <= match_count < _SUFFICIENT_PEER_COUNT
    if is_restricted and not (has_few_peers and rules.types.has_peers[query]):
        _remove_other_types(keys, own_type, peer_types)
        return
    if match_count >= MIN_PEER_COUNT:
        factor = preferences.room_type_factors[query]
        for column in range(len(keys)):
            key = keys[column]
            penalized = encode_key(decode_distance(key) * factor, key & SITE_MASK)
            keys[column] = key if is_type_match(peer_types[column], own_type) else penalized
    if is_restricted:
        _restrict_other_types(keys, own_type, peer_types, min(match_count, BANDWIDTH_RANK))
    if needs_own_type and rules.compares_curves:
        remove_unlike_types(
            keys, own_type, peer_types, limit, rules.peers, rules.feature_weights, rules.own_keys
        )


@compile_subroutine
def _limit_other_types(
    keys: Integers, query: int, limit: float, rules: TypeRules
) -> tuple[int, bool]:
    """Return the largest key that a site of another type may have, and whether any has one.

    With `trusts_types`, it must not be much farther than the nearest site of the own type.
    """
    peer_types, own_type = rules.peer_types, rules.types.indices[query]
    min_own_key, min_other_key = NO_PEER_KEY, _MAX_KEY
    for column in range(len(keys)):
        key, peer_type = keys[column], peer_types[column]
        # A copy of the site has distance 0, and shows nothing about its type.
        is_own = (peer_type == own_type) & (key > SITE_MASK)
        min_own_key = min(min_own_key, key if is_own else NO_PEER_KEY)
        min_other_key = min(min_other_key, _MAX_KEY if is_type_match(peer_type, own_type) else key)
    own_distance = decode_distance(min_own_key if rules.trusts_types else NO_PEER_KEY)
    other_limit = min(min(limit, rules.other_limits[query]), _MAX_OTHER_TYPE_RATIO * own_distance)
    max_key = encode_key(other_limit, SITE_MASK)
    if min_other_key > max_key:
        return max_key, False
    # An own type that is much farther than another also suggests a wrong tag.
    own_limit = min(limit, _MAX_OTHER_TYPE_RATIO * decode_distance(min_other_key))
    if rules.highest_labels[query] > 0 and _is_own_type_sufficient(
        keys, query, encode_key(own_limit, SITE_MASK), min(max_key, NO_PEER_KEY - 1), rules
    ):
        return -1, False
    return max_key, True


@compile_subroutine
def _is_own_type_sufficient(
    keys: Integers, query: int, max_own_key: int, max_other_key: int, rules: TypeRules
) -> bool:
    """Return whether MIN_PEER_COUNT well-labelled peers of the own type are up to `max_own_key`.

    They are not sufficient if other types up to `max_other_key` alone reach the query's highest
    class, which suggests a wrong tag.
    """
    peer_types, peer_masks = rules.peer_types, rules.peer_masks
    own_type, penalties = rules.types.indices[query], rules.preferences.peer_penalties
    count = own_mask = other_mask = 0
    for column in range(len(keys)):
        key, peer_type, mask = keys[column], peer_types[column], peer_masks[column]
        is_near = (peer_type == own_type) & (key <= max_own_key)
        count += is_near & (penalties[column] <= MAX_WELL_LABELLED_PENALTY)
        own_mask |= mask if is_near else 0
        other_mask |= 0 if is_type_match(peer_type, own_type) | (key > max_other_key) else mask
    label = rules.highest_labels[query]
    return count >= MIN_PEER_COUNT and (own_mask >> label != 0 or other_mask >> label == 0)


@compile_subroutine
def _remove_other_types(keys: Integers, own_type: int, peer_types: Integers) -> None:
    for column in range(len(keys)):
        keys[column] = keys[column] if is_type_match(peer_types[column], own_type) else NO_PEER_KEY


@compile_subroutine
def _restrict_other_types(keys: Integers, own_type: int, peer_types: Integers, count: int) -> None:
    """Keep the `count` nearest peers of other types, and none nearer than one of `own_type`.

    They average out the patterns of single sites, but cannot displace the own type.
    """
    min_key, last_kept_key = NO_PEER_KEY, -1
    for column in range(len(keys)):
        if is_type_match(peer_types[column], own_type):
            min_key = min(min_key, keys[column] & ~SITE_MASK)
    for _ in range(count):
        next_key = NO_PEER_KEY
        for column in range(len(keys)):
            is_skipped = is_type_match(peer_types[column], own_type) | (
                keys[column] <= last_kept_key
            )
            next_key = min(next_key, NO_PEER_KEY if is_skipped else keys[column])
        last_kept_key = next_key
    for column in range(len(keys)):
        key = keys[column]
        raised = max(key, min_key | key & SITE_MASK) if key <= last_kept_key else NO_PEER_KEY
        keys[column] = key if is_type_match(peer_types[column], own_type) else raised


@compile_inline
def is_type_match(peer_type: int, own_type: int) -> bool:
    return (peer_type == own_type) | (peer_type == NO_TYPE)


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
        max_key = _find_range_key(selection, query) if estimates_range else NO_PEER_KEY
        for label in range(CLASS_COUNT - 1, 0, -1):
            holder_count = 0
            for rank in range(selection.counts[label, query]):
                key = selection.keys[label, query, rank]
                holder_count += key <= max_key and is_type_match(
                    peer_types[key & SITE_MASK], own_type
                )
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


@compile_subroutine
def _find_range_key(selection: Selection, query: int) -> int:
    """Return the key at which the first list of an occupied class is full.

    Holders beyond it do not extend the range: a large fleet always has one with a wrong type.
    """
    max_key, list_size = NO_PEER_KEY, selection.keys.shape[2]
    for label in range(1, CLASS_COUNT):
        if selection.counts[label, query] == list_size:
            max_key = min(max_key, selection.keys[label, query, list_size - 1])
    return max_key
