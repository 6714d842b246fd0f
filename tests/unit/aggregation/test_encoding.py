"""A tile's encoded blends are the bytes that msgspec gives for the same blends."""

import msgspec
import numpy as np
import pytest

from protoblend.aggregation import PreparedRound
from protoblend.protocol.blends import COMPACT_TAG, PEERS_ONLY_TAG, encode_blend
from protoblend.protocol.rounds import RoundRecord
from tests.unit.aggregation.fleets import build_uploads, generate_fleet

TAGS = [
    {},
    {COMPACT_TAG: ""},
    {PEERS_ONLY_TAG: ""},
    {PEERS_ONLY_TAG: "", COMPACT_TAG: "", "room_type": "bus"},
    {PEERS_ONLY_TAG: "", "room_type": "hall"},
]


# The sizes cross the limits of MessagePack's short strings, arrays and binary values.
@pytest.mark.parametrize("dimension", [8, 19, 1024])
def test_each_blend_has_the_bytes_of_its_object(dimension):
    prototypes, counts = generate_fleet(60, dimension, cohort_count=1)
    prototypes[3] += 1e6
    uploads = build_uploads(prototypes, counts, tags=TAGS * 12).values()
    uploads = {"s" * (index + 1): upload for index, upload in enumerate(uploads)}
    (tile,) = PreparedRound(RoundRecord(round=300), uploads, "digest").plan_tiles(uploads)
    encoded = tile.encode_blends()
    blends = encoded.decode_blends()
    assert [blend.site_id for blend in blends] == tile.site_ids
    assert {bool(blend.compact_prototypes) for blend in blends} == {False, True}
    assert {blend.fleet_deviations is None for blend in blends} == {False, True}
    assert len({len(blend.classes) for blend in blends}) > 1
    deviations, stops = msgspec.msgpack.encode(encoded.deviations), np.cumsum(encoded.sizes)
    for blend, stop, size_bytes, split in zip(blends, stops, *encoded[1:3], strict=True):
        content = bytes(encoded.content[stop - size_bytes : stop])
        assert content[:split] + deviations * bool(split) + content[split:] == encode_blend(blend)
    assert stops[-1] == len(encoded.content)
