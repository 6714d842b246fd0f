from unittest import mock

from hypothesis import given, settings
from hypothesis import strategies as st

from protoblend.control.state.commands import UploadReference
from protoblend.control.state.latest_rounds import LatestRounds
from protoblend.control.state.latest_uploads import LatestUpload, LatestUploads
from protoblend.control.state.receipts import RoundReceipts
from protoblend.protocol.rounds import RoundRecord

SITE_IDS = st.sampled_from("abcde")


@settings(derandomize=True, deadline=None)
@given(st.lists(st.tuples(SITE_IDS, st.integers(0, 5)), unique=True), st.integers(1, 4))
def test_every_form_of_the_receipts_gives_each_site_its_highest_sequence(keys, step):
    receipts, expected = RoundReceipts(RoundRecord(round=50)), {}
    for row, key in enumerate(keys):
        receipts.add_upload(UploadReference(*key, bytes([row]) * 32, "s/1"), 2**64 - 1 - row, row)
    for (site_id, _), row in sorted(zip(keys, range(len(keys)), strict=True)):
        expected[site_id] = site_id, bytes([row]) * 32, 2**64 - 1 - row, 50 - row
    loaded = RoundReceipts.from_stored(receipts.copy_columns())
    for form in (receipts, loaded, receipts.build_manifest()):
        parts = [form.get_effective_columns(i, i + step) for i in range(0, len(keys), step)]
        rows = [row for part in parts for row in zip(*part, strict=True)]
        assert sorted(rows) == sorted(expected.values())
        for site_id, digest, _, payload_round in rows:
            assert form.get_payload_key(site_id) == (payload_round, digest)
            assert form.get_site_receipts(site_id).keys() == {n for s, n in keys if s == site_id}
        assert form.list_stored_digests() == [bytes(32)][: len(keys)]


@settings(derandomize=True, deadline=None)
@given(st.lists(st.tuples(SITE_IDS, st.booleans()), max_size=30))
def test_the_latest_uploads_behave_like_a_dictionary(operations):
    table, expected = LatestUploads(), {}
    for number, (site_id, is_removal) in enumerate(operations):
        if is_removal:
            table.remove_sites([site_id, site_id])
            expected.pop(site_id, None)
        else:
            fields = bytes([number]) * 32, f"s/{number}", *range(number, number + 5)
            expected[site_id] = LatestUpload(site_id, *fields)
            table.set_upload(expected[site_id])
    for form in (table, LatestUploads(table.copy_columns())):
        assert list(map(form.get_upload, "abcde")) == list(map(expected.get, "abcde"))


@settings(derandomize=True, deadline=None)
@given(
    keys=st.lists(st.tuples(SITE_IDS, st.integers(0, 4), st.sampled_from("xyz"))),
    load_index=st.integers(0, 20),
)
@mock.patch("protoblend.control.state.receipts.MAX_SPACES_PER_ROUND", 2)
@mock.patch("protoblend.control.state.receipts.MAX_UPLOADS_PER_SITE_AND_ROUND", 3)
@mock.patch("protoblend.control.state.receipts._ROWS_PER_STEP", 2)
def test_loaded_receipts_decide_later_uploads_like_the_original(keys, load_index):
    original, loaded = (RoundReceipts(RoundRecord(round=1)) for _ in range(2))
    for index, (site_id, sequence, space_key) in enumerate(keys):
        if index >= load_index:
            loaded = RoundReceipts.from_stored(loaded.copy_columns())
        fields = site_id, sequence, space_key.encode() * 32, space_key
        expected = original.classify_upload(*fields)
        for form in (original, loaded):
            assert form.add_upload(UploadReference(*fields)) is expected
    assert list(loaded.site_ids) == list(original.site_ids)
    assert loaded.get_effective_columns() == original.get_effective_columns()


@settings(derandomize=True, deadline=None)
@given(
    operations=st.lists(
        st.tuples(st.sampled_from(["close", "remove", "merge", "copy"]), st.sets(SITE_IDS))
    )
)
@mock.patch("protoblend.control.state.latest_rounds._SITES_PER_STEP", 2)
def test_the_latest_rounds_do_not_depend_on_the_progress_of_the_merge(operations):
    table, expected = LatestRounds(), {}
    for number, (operation, site_ids) in enumerate(operations, 1):
        if operation == "close":
            table.add_round(number, site_ids)
            expected |= dict.fromkeys(site_ids, number)
        elif operation == "remove":
            table.remove_sites(site_ids)
            expected = {key: value for key, value in expected.items() if key not in site_ids}
        elif operation == "merge":
            table.merge_step()
        else:
            table, original = table.copy(), table
            original.remove_sites(site_ids)
        assert list(map(table.get, "abcde")) == [expected.get(key, 0) for key in "abcde"]
    assert table.merge_all() == expected
