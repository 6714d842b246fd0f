# The commit record kept expired receipts

**Found by** an independent test of retention. After 200 rounds with a retention of 2, a deleted site's digest and
tag were still in `commit-record/1.entries`.

**Cause.** A new file started only after 16 MiB, which takes a small fleet months, and the newest is never deleted.

**Fix.** A new file also starts every 16 rounds.

**etcd's write-ahead log** had the same entries, and got [another fix](../wal-rotation.md).

**Test.** `test_old_entries_leave_the_files_of_a_small_fleet` in `tests/unit/control/consensus/test_record_log.py`, and
`test_an_expired_receipt_leaves_the_files_of_etcd` in `tests/faults/test_retention.py`.
