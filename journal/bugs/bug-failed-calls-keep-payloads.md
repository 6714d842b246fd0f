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

**The rest was the handshakes, most likely.** With the cycle removed but without the shorter handshakes, a run of
7 minutes grew from 300 to 517 MiB. The same load no longer does so. No run isolates that one change.

| 600 sites, 5 s rounds; one run each | Minutes | A surviving node's state process in MiB: before, after a minute, at the end |
|---|---|---|
| No fault (the earlier control) | 12 | 266, 270, 289 |
| One node paused | 10 | 287, 326, 357; 1 MiB in the last 3.5 minutes |
| One node killed | 10 | 269, 294, 330 |
| One node cut off | 10 | 286, 295, 317; the cut-off node stayed at 283 |
| Two nodes killed | 7 | 280 throughout |
| Only SDK sites, after compiling the kernel: no fault | 14 | 378, 391, 448 |
| The same, one node paused | 14 | 367, 419, 444 |

Beside a paused node, the difference is freed memory that glibc keeps, up to 92 MiB. Allocated memory did not grow
(228 MiB after 4 minutes, 215 after 14), and a forced collection found no frame or payload. Over 9,600 calls to a paused
server, allocated memory stayed at 4,865 KiB. etcd stayed below 70 MiB.

A refused connection leaves a reference cycle of about 3 kB without a payload. Those count toward the next full
collection, which freed them in the run with a killed node. A review of the queues and maps that depend on another node
found a limit or a timeout on each: writes, reads, witness calls, heartbeats, blend fetches and log reads.
No run lasted longer than 15 minutes.

**Tests.** `tests/unit/replication/test_failed_writes.py`, and the tests that end with `without_a_collection` in
`tests/unit/runtime/test_hedging.py` and `tests/unit/replication/test_http_client.py`.
