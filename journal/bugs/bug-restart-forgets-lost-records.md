# After a lost record and a restart, a dead aggregator could not be removed

- **Found by** a review of [an earlier fix](bug-known-loss-blocks-node-removal.md). A test for it showed a second case: after a lost manifest, the removal waited even without a restart.
- **Symptom:** `nodes remove` waited until the record had expired.
- **Cause:** a record is lost only once every aggregator has denied it, and a node kept that verdict in memory. The repair of a round's uploads reads its manifest, and did not use the verdict at all.
- **Fix:** a node saves its verdicts in `data/lost-records`, once for each repair pass that changes them, and the listing of a round's uploads uses them. A record that reappears leaves the file.
- **Not chosen:** a log entry, which would also reach an emptied disk. It needs a feature level, and a second entry for each record that reappears. Reads for sites do not use the file: an unreachable node may have got the upload from a resend.
- **Limit:** a node that never heard every aggregator deny the record still waits, such as one whose disk was replaced after the other's death.
- **Test:** `test_a_backfill_needs_no_node_that_lacked_the_records` and the two tests after it in `tests/unit/control/archive/test_repair.py`.
