# Failed calls kept their payloads in memory

**Found by** an independent test of failure handling. With one node paused and 600 sites, another grew
from 254 to 801 MiB in 15 minutes.

**Cause.** A quorum write and a hedged call each held an exception whose traceback referred to their own
frame, and so to a whole batch. Only a full collection frees such a cycle. That is due by the number of
blocks, and a batch is only a few.

**Fix.** A quorum write reads its tasks' errors without raising them, and a hedged call drops its errors
when it ends.

**That was not enough.** The same run then still grew from 272 to 849 MiB, against 27 MiB without the pause.
The tests had used a mock instead of a paused server. With a real one, the handshake times out, and the
`TimeoutError` of `asyncio.timeout` refers to its own task, as the hidden context of that task's error. A
finished task now drops such a context. Each abandoned TLS handshake also stayed for 60 s, with 50 kB, and now
stays for its call's timeout.

**What remains.** With the cycle removed, a forced collection in a node beside a paused one found no payload.
A run of 7 minutes on a much busier machine, without the shorter handshakes, grew to 517 MiB: quickly at first,
and by 18 MiB a minute in its last three, against 42 before. That growth is unexplained, and the run does not
show whether it ends.

**Tests.** `tests/unit/replication/test_failed_writes.py`, and the tests that end with `without_a_collection` in
`tests/unit/runtime/test_hedging.py` and `tests/unit/commit_log/test_http_client.py`.
