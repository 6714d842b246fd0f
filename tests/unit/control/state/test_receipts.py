import copy
from unittest import mock

import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st

from protoblend.control.state.commands import UploadReference
from protoblend.control.state.receipts import RoundReceipts, convert_uploads
from protoblend.control.state.sites import SiteRecord, SiteTable
from protoblend.control.state.tables import Names
from protoblend.protocol.rounds import RoundRecord

SITE_IDS = st.sampled_from(["a", "b", "b0", "c", "d"])


def list_effective_rows(receipts, *bounds):
    columns = receipts.get_effective_columns(*bounds)
    return list(zip(*(column.tolist() for column in columns), strict=True))


@settings(derandomize=True, deadline=None)
@given(st.lists(st.tuples(SITE_IDS, st.integers(0, 5)), unique=True), st.integers(1, 4))
def test_every_form_of_the_receipts_gives_each_site_its_highest_sequence(keys, step):
    names, numbers, expected = Names(), np.arange(len(keys), dtype=np.uint64), {}
    uploads = [UploadReference(*key, bytes([row]) * 32, "s/1") for row, key in enumerate(keys)]
    rows = convert_uploads(names, uploads).copy()
    rows["sketch"], rows["payload_age"] = 2**64 - 1 - numbers, numbers
    receipts = RoundReceipts(RoundRecord(round=50), names, rows)
    for (site_id, _), row in sorted(zip(keys, range(len(keys)), strict=True)):
        expected[site_id] = site_id.encode(), bytes([row]) * 32, 2**64 - 1 - row, 50 - row
    for form in (receipts, receipts.bind_names(Names(["d", "x"])), receipts.build_manifest()):
        parts = [list_effective_rows(form, i, i + step) for i in range(0, len(keys), step)]
        assert sorted(row for part in parts for row in part) == sorted(expected.values())
        for site_id, (_, digest, _, payload_round) in expected.items():
            assert form.get_payload_key(site_id) == (payload_round, digest)
            assert form.get_site_receipts(site_id).keys() == {n for s, n in keys if s == site_id}
        assert form.list_stored_digests() == [bytes(32)][: len(keys)]


@settings(derandomize=True, deadline=None)
@given(st.lists(st.tuples(SITE_IDS, st.sampled_from(["set", "remove", "copy"])), max_size=30))
def test_the_site_table_behaves_like_a_dictionary(operations):
    table, expected = SiteTable(), {}
    for number, (site_id, operation) in enumerate(operations):
        if operation == "remove":
            assert table.pop(site_id, None) == expected.pop(site_id, None)
        elif operation == "set":
            record = SiteRecord(number, number % 2 == 0, bytes(number), *range(number, number + 4))
            table[site_id] = expected[site_id] = record
        else:
            table, original = copy.copy(table), table
            original[site_id + "x"] = original[site_id] = SiteRecord(99)
        assert (table, len(table), table.get(site_id)) == (
            expected,
            len(expected),
            expected.get(site_id),
        )


@settings(derandomize=True, deadline=None)
@given(
    keys=st.lists(st.tuples(SITE_IDS, st.integers(0, 4), st.sampled_from("xyz"))),
    load_index=st.integers(0, 20),
)
@mock.patch("protoblend.control.state.receipts.MAX_SPACES_PER_ROUND", 2)
@mock.patch("protoblend.control.state.receipts.MAX_UPLOADS_PER_SITE_AND_ROUND", 3)
@mock.patch("protoblend.control.state.tables.ITEMS_PER_STEP", 3)
def test_loaded_receipts_decide_later_uploads_like_the_original(keys, load_index):
    original, loaded = (RoundReceipts(RoundRecord(round=1)) for _ in range(2))
    for index, (site_id, sequence, space_key) in enumerate(keys):
        if index >= load_index:
            loaded = loaded.bind_names(Names())
        fields = site_id, sequence, space_key.encode() * 32, space_key
        expected = original.classify_upload(*fields)
        for form in (original, loaded):
            assert form.add_upload(UploadReference(*fields)) is expected
    assert loaded.site_ids == original.site_ids
    assert sorted(list_effective_rows(loaded)) == sorted(list_effective_rows(original))
