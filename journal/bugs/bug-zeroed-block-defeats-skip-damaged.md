# One zeroed block defeated `--skip-damaged`

**Found by** an independent test of [the earlier repairs](bug-skip-damaged-still-refuses.md), which zeroed 4 KiB at a time.

| Block | Cause | Fix |
|---|---|---|
| The first | It held the header, `cluster.toml` and the CA, so nothing identified the cluster | The `cluster_id` comes from any intact configuration file, or from a new copy near the end |
| From within a local header | Zeros read as an intact member without a name, which crashed the copy | Such a member is skipped |
| Across both copies of the state | They were adjacent | The copy of the `cluster_id` lies between them, padded to 4 KiB |

A one-node backup of 0.3.0 can lose every `cluster_id`. Its state must then accept the admin token of `--cluster`, and
it is merged like the backup of an earlier cluster. Taking the named cluster's ID on trust could adopt an unrelated CA.

**Test.** `tests/unit/admin/backup/test_zeroed_blocks.py`.
