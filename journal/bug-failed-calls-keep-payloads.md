# Failed calls kept their payloads in memory

**Found by** an independent test of failure handling. With one node paused and 600 sites, another grew
from 254 to 801 MiB in 15 minutes.

**Cause.** A quorum write and a hedged call each held an exception whose traceback referred to their own
frame, and so to a whole batch. Only a full collection frees such a cycle. That is due by the number of
blocks, and a batch is only a few.

**Fix.** A quorum write reads its tasks' errors without raising them, and a hedged call drops its errors
when it ends. The run of 15 minutes was not repeated.

**Test.** `tests/unit/replication/test_failed_writes.py`, and
`test_a_failed_call_frees_its_request_without_a_collection` in `tests/unit/runtime/test_hedging.py`.
