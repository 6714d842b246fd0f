# The commit record kept expired receipts

**Found by** an independent test of retention. After 200 rounds with a retention of 2, a deleted site's digest and
tag were still in `commit-record/1.entries`.

**Cause.** A new file started only after 16 MiB, which takes a small fleet months, and the newest is never deleted.

**Fix.** A new file also starts every 16 rounds.

**Still open.** etcd's write-ahead log has the same entries. etcd starts a new file only after 64 MB, and has no
setting for that size. Replacing each member on a schedule would remove them, but would take a vote out of a healthy
cluster.

**Test.** `test_old_entries_leave_the_files_of_a_small_fleet` in `tests/unit/control/consensus/test_record_log.py`.
`test_an_expired_receipt_leaves_the_files_of_etcd` in `tests/faults/test_retention.py` is expected to fail.
