# Clients without a backoff kept an overloaded cluster overloaded (partly fixed)

**Found by** a review of the guarantees, which listed such clients as untested. On busy cores, 4,000 of them got
blends after 75 and 92 s. On reserved cores, the second of those loads took 13 s, but larger fleets failed.

**Cause.** The backlog was served oldest first, and shed only after 1 s. Clients that retry at once keep it full,
so every handshake went to a connection that had waited almost 1 s. With a short timeout, its client left before
the response, and connected again.

**Fix.** Under overload, a connection that has waited 0.2 s is deferred. Deferred ones are served newest first
while the backlog is empty, and shed after 1 s as before. Shedding them at 0.2 s was rejected: released SDKs
recognize overload by that second, and clients without a backoff would retry five times as often. Handshakes
also end an iteration of the event loop after 40 ms; the gain of that alone was not measured.

**Tests.** The three on overload, deferral and slow handshakes in `tests/unit/serving/http/test_listener.py`.

## Measurements

The command is in [the figures of 0.3.1](../figures-of-0.3.md#clients-without-backoff). Times are from the close to the last blend,
with an outage of 5 s. Twelve cores were reserved, but other programs sometimes ran on them. P1 to P3 held in every
run that finished. One run before the fix was stopped, because tests disturbed it.

| One run each, on 3 x 1 core | Before | With deferral |
|---|---|---|
| 8,000, half plain with 1 s timeouts | **3,860 late**; 3,757 had none after 185 s | 25 s |
| 12,000, 90% plain with 2 s timeouts, full uploads | 69 s, **168 late** | 35 s; again: 68 s, **1 late** |
| 12,000, half plain with 2 s timeouts, typical uploads | 30 s | |
| 8,000 in bursts, half plain | 25 s with 2 s timeouts | 28 s with 1 s |
| 4,000, 80% or 90% plain | 16 s with 2 s timeouts | 18 s with 1 s |
| 8,000, 10% plain with a backoff, outage of 15 s | 37 s | |
| 12,000 on 3 x 2 cores, 20% plain with 2 s timeouts | | 25 s |

The one late blend led to [a shorter backoff](bug-backoff-outlasts-deadline.md). With both changes:

| Load | Run | Last blend | Late blends, receipts | Sites in the next round | Driver's event loop lag, p99 |
|---|---|---|---|---|---|
| 4,000 | 1 | 18 s | 0, 0 | 4,000 | 0.06 s |
| | 2 | 20 s | 0, 0 | 4,000 | 0.08 s |
| | 3 | 20 s | 0, 0 | 4,000 | 0.09 s |
| 8,000 in bursts | 1 | 26 s | 0, 0 | 7,106 | 0.14 s |
| | 2 | 29 s | 0, 0 | 7,052 | 0.15 s |
| | 3 | 142 s | **182, 153** | 6,485 | 1.0 s |
| 12,000 | 1 | 66 s | **1**, 0 | 8,462 | 0.36 s |
| | 2 | 122 s | **1,792, 778** | 736 | 2.6 s |
| | 3 | 137 s | **66, 681** | 2,915 | 2.5 s |

The time is that of the last blend that arrived. In the three runs above 100 s, 4, 110 and 6 sites never got that of
the restart's round.

## With a driver that does not saturate

The runs above 100 s measured the driver. More processes did not help: with 32 on 8 cores, 12,000 sites on 3 x 2 cores
kept the driver at 100% and the nodes at about 95% for 140 s, and the run was stopped unchecked.

The first guess, aiohttp's overhead, was wrong: 64% of the driver's time was in libcrypto. Each attempt generated a
P-384 key, which real sites do on their own processors. The benchmark's plain clients now send an unanswered
ClientHello again (`benchmarks/socket_session.py`). The node was not changed for these runs.

Fourteen cores were reserved, and 22 driver processes had all that the nodes did not. Every history passed its check,
which counts the 60 s from the end of the outage.

| Load | Run | Last blend | Sites in the next round | Driver's event loop lag, p99 and maximum |
|---|---|---|---|---|
| 12,000 on 3 x 2 cores | 1 | 24.4 s | 12,000 | 0.11, 2.8 s |
| | 2 | 19.8 s | 12,000 | 0.05, 2.6 s |
| | 3 | 23.3 s | 12,000 | 0.06, 2.9 s |
| 8,000 in bursts on 3 x 1 core | 1 | 23.2 s | 7,392 | 0.05, 0.6 s |
| | 2 | 25.9 s | 7,732 | 0.04, 0.4 s |
| | 3 | 24.4 s | 7,516 | 0.03, 0.4 s |
| 12,000 on 3 x 1 core | 1 | 33.4 s | 10,299 | 0.06, 2.3 s |
| | 2 | 60.7 s | 9,312 | 0.03, 2.1 s |
| | 3 | 56.9 s | 10,526 | 0.02, 2.0 s |

In bursts, 157 to 362 sites also missed the round before the restart.

While the ports were closed, retries took up to all of the driver's cores. During the recovery, they were at most 71% busy
with 1-core nodes, and up to 92% with 2-core nodes (means of 5 s). Nodes of 4 cores, which the sizing table gives
for 12,000 sites, were not run: they would have left the driver two cores.

## What remains

The runs named here are those with the earlier driver.

- **A handshake is a matter of chance.** In the first run of 12,000, an SDK site was shed 15 times in a row. A node
  cannot prefer a site that awaits a blend, because the request follows the handshake.
  `test_a_flood_of_new_connections_sheds_no_probe` shows that, and is expected to fail.
- **The driver can saturate.** Where its lag reached the clients' timeout, one of its processes stayed at a full
  core and timed out on every request, while the nodes had spare time. All 20 listed violations of the third run of
  8,000 were in one process. The nodes were saturated earlier in those runs too.
- 450 plain clients with 2 s timeouts, against handshakes slowed to 60 ms on busy cores, failed before the fix, and
  passed one of two runs with it. The failed one had the 40 ms limit. That load is not among the tests.
- One run of 12,000 sites on 3 x 2 cores, half of them plain with 2 s timeouts, reached the driver's stall timeout, and
  was stopped before its history was checked. All six cores of the driver were saturated, and the nodes at about 80%.
  It has no control on the earlier code.
