# A one-node cluster that could commit nothing stayed ready

**Found by** an independent test of the cluster's core. One flipped bit in the header of
`commit-log.sqlite` made SQLite open it read-only. Every upload got 503, while `/readyz` answered 200
and `status --check` exited with 0.

**Cause.** Readiness asked only the disk probe, which writes another file.

**Fix.** A failed write of the log makes the node unready, with SQLite's message. The node rewrites the
log's header and its head file after a start, and every second after a failure. So it notices both the
fault and its end without any upload.

**Test.** `test_an_embedded_node_whose_log_is_read_only_is_not_ready` in `tests/cluster/test_damage.py`,
and the test of a failed append in `tests/unit/control/log/test_sqlite_log.py`.
