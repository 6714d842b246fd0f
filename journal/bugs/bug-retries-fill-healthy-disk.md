# Retries filled the one healthy disk

**Found by** an independent test of storage. While two disks were full, the third grew by 65 GiB a day without
traffic, and stored every resend of a refused upload. It stayed full after the others had been repaired.

**Cause.** `SegmentStore.append` wrote a record again although the file had it, because the page cache can show
data that a failed fsync has lost. Each retry of a checkpoint also had a new log index, and so a new file.

**Fix.** `append` skips a record that is in the index of fsynced records and that the device returns intact. It
truncates a failed write. A node writes a new checkpoint only after a quorum has taken the refused write of its
last one. The healthy disk thus stores an upload once for each round to which it is offered, as without a fault.

| Rejected option | Reason |
|---|---|
| Trust the index alone | A silently damaged copy would count toward the quorum |
| Send nothing while heartbeats show full disks | Manifests may use space that uploads may not, and a heartbeat misses other causes of a refusal |

**Test.** `test_a_retry_stores_only_the_records_that_the_file_lacks` and the two tests after it in
`tests/unit/storage/test_segments.py`, and `test_retries_without_a_quorum_do_not_fill_the_healthy_disk` in
`tests/unit/control/archive/test_checkpointer.py`.
