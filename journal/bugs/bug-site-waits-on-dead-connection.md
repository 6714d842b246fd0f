# After a power failure and a pause, sites waited over 60 s

**Found by** a load test of 4,000 sites on four shared cores. All nodes lost their power, and one was paused 9 s after their start.

**How it showed.** In a repeat with SDK sites only, four waited 62 to 77 s. The load's own event loops lagged by seconds, which hid the cause. So one real client ran in virtual time against a model
of connections that die without a reset (`tests/unit/site/client/simulated_outage.py`). Even without any overload, it waited up to 58 s for a blend that two nodes had.

**Cause.** Several waits added up, each of which assumed that it was the first.

| The site | Now |
|---|---|
| Probed a dead connection only after a watch had been held for 20 s. A standby that answered at once thus kept it there until the limit of 45 s | Keepalive also starts when a poll is overdue, and when a watch has ended |
| Started a poll's silence only after the whole delay for its handshake, which had grown from 2 s to up to 18 s | The silence counts from the handshake's end |
| Took a failed poll of the owner for one in flight, so the standby's list of owners showed nothing wrong | The watch sees the attempts that are in flight now |
| Forgot a new connection on which it got `Protoblend-Retry-Here`, and connected to the owner | It keeps that connection |
| Waited that whole delay again if another request's handshake had prevented an attempt | It checks every second |
| Waited 20 to 40 s without a standby if it knew no earlier latency | It uses the fleet's `expected_blend_seconds`, which nodes now report in a first round too |
| Returned to a silent owner after each shed handshake, for 10 s each time | It stays with the nodes that answer packets |

| Seconds to the blend in 1,000 or 1,500 simulated outages: p99, maximum | Before | After |
|---|---|---|
| `expected_blend_seconds` 0.3 | 40, 49 | 12, 15 |
| 12 | 38, 58 | 20, 20 |
| 0.3, and half of the handshakes are shed for 35 s | 42, 52 | 32, 41 |

On real nodes, the same load then had no late blend, and the last took 56 s. Half of the sites took about 30 s both times, because 2,000 of them share one event loop.

**Cost.** In a restart of 28,000 sites of the load driver on two cores, the last blend took 47 s, against 45 to 63 s before on that noisy machine. But nodes that share their cores estimate their blend time too low.
Then 2% to 10% of the sites in their first round hedged their polls, which none had done before, and the last blend took 52 and 56 s.

**What remains.** In a fleet whose blends take over 2.5 s, a site without a standby waits 20 to 40 s for its only node. If its handshake came 20 s after the start, and the node is paused just then, the blend is late.
A shorter wait would make the whole fleet connect twice while the nodes still load.

**Tests.** `tests/unit/site/client/test_power_failure.py`, which also has the expected failure, and two cases in `test_failover.py`.
