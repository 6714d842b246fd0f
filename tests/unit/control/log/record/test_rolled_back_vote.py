"""A read on a node whose confirmed entry a rollback of another node's device has undone."""

import pytest

from protoblend.control.log.record.chain import Position
from protoblend.control.log.record.rules import CommitRecord, EntryKind, RecordRead
from tests.support.promises import BrokenPromiseError, check_promise

UNANNOUNCED_CONFIRMATION = pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="rollback_hides_later_receipt: the answer equals that of a voter whose entry has lost",
)


def create_voter(disk_id, entry):
    record = CommitRecord(lambda entry: EntryKind.PLAIN)
    record.disk_id = disk_id
    record.set_applied(Position(0, b"base"), "abc")
    record.propose_entries(0, [entry])
    record.set_durable(record.chain.get_position(1))
    return record


@pytest.mark.parametrize(
    "is_announced", [True, pytest.param(False, marks=UNANNOUNCED_CONFIRMATION)]
)
def test_a_read_does_not_miss_the_entry_that_replaced_an_undone_one(is_announced):
    stale, writer = create_voter("c", b"undone"), create_voter("a", b"receipt")
    stale.merge_message(create_voter("b", b"undone").create_message(0))
    rolled_back = create_voter("b", b"receipt")
    writer.merge_message(rolled_back.create_message(0))
    if is_announced:
        rolled_back.merge_message(writer.create_message(0))
    assert (stale.confirmed_index, writer.confirmed_index) == (1, 1)
    read, request = RecordRead(stale), stale.create_message(1)
    read.add_answer(rolled_back.create_answer(request, rolled_back.merge_message(request)))
    with check_promise():
        assert not read.is_complete()
