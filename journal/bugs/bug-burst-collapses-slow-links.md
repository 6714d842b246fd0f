# A burst of uploads on slow links or disks stopped almost all commits

**Found by** an independent test of limits. With 13 Mbit/s between the nodes, 4,000 uploads need 71 s, but under half had a receipt
after 210 s. Slow disks did the same.

**Cause.** A node wrote up to 8 batches of 512 uploads at once, whatever their bytes. None finished within the timeout of 5 s, which
closed the link and so failed all of them. Admission took the missing commits for a stall, and let the retries form the same batches.

**Fix.** A window bounds the bytes in flight by the measured duration of the writes, a timeout follows their progress, and the batcher
refuses what exceeds two windows. See [overload.md](../overload.md).

**Tests.** `tests/unit/ingest/test_write_window.py`, `test_a_burst_is_written_within_the_window_of_bytes` and
`tests/unit/replication/test_write_timeouts.py`. The original case gives 4,000 receipts.
