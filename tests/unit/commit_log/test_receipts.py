from hypothesis import given, settings
from hypothesis import strategies as st

from protoblend.commit_log.commands import UploadReference
from protoblend.commit_log.latest_uploads import LatestUpload, LatestUploads
from protoblend.commit_log.receipts import RoundReceipts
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
