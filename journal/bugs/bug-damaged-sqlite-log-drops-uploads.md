# One damaged byte in a one-node cluster's log dropped uploads

**Found by** an independent test of storage. After one byte of `commit-log.sqlite-wal` was flipped, the
node was ready and ten receipts answered 404. An independent test of the core found that damage inside
an entry went unnoticed too.

**Cause.** SQLite ignores its write-ahead log from the first bad frame, and has no checksums for its
pages.

**Fix.** Each row has a checksum, and a separate file records the highest index before any entry is
returned. A node whose log falls short refuses to start, and leaves the files as they are. That costs a
second flush for each commit.

**Test.** `test_a_damaged_file_is_refused_or_costs_nothing` in
`tests/unit/control/log/test_sqlite_log.py`, and
`test_an_embedded_node_survives_a_damaged_file_or_refuses_it` in `tests/cluster/test_damage.py`.
