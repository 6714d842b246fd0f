# A restored cluster kept deleted tags and expired receipts

- **Found by** an independent test of the operator's tools.
- **Symptom:** 80 rounds after `recover` and `sites delete`, with a retention of 2 rounds, `data/restore.snapshot` still had the site's tag and receipt.
- **Cause:** nothing deleted that file, which holds the whole first state.
- **Fix:** a node deletes it once the commit log has a state, also at the first start after an upgrade. It keeps the state's round in `restore.round`, which [identifies the disk](bug-related-disk-passes-for-own.md). Without the snapshot, a disk that has lost its log can no longer pass for a newly restored one.
- **Test:** `test_a_restored_state_leaves_the_disk_once_the_cluster_has_run` in `tests/unit/control/membership/disk/test_founding.py`.
