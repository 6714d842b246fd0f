# A fault during one delivery made a small fleet pace itself as a huge one

**Found by** a review of [the sites' pacing](../site-pacing.md), and shown with twelve real sites on three nodes.

**How it showed.** Processes were paused for 12 s across a close, and the interval was then shortened from 30 to 4 s.

| Paused | `expected_blend_seconds` of the nodes | Missed uploads of 60 | With the fix |
|---|---|---|---|
| Nothing | 0.1, 0.1, 0.1 | 0 | 0 |
| One node | 0.1, 0.1, 12.5 | 4 | 0 |
| All nodes | 0.1, 0.1, 12.3 | 3 | 0 |
| The compute processes | 8.7, 8.0, 8.4 | 20 | 0 |

An independent test found the same after all nodes were paused for 120 s: eight sites then skipped up to eight rounds of 8 s. Now two of them miss the first round and one the second, in their ordinary backoff.

Such a value also delays a site's watches, hedges and reconnections in the next round.

**Cause.** A node reported the duration of its latest delivery on the clock. That includes a pause, a restart's loading and a compilation of the kernel.

**Fix.** It reports the shorter of its last two deliveries, and at least its estimate from the fleet's size. So a fleet that is slower than the estimate is paced fully from a node's third round on,
instead of its second. Counting only the time in which the state process ran would have missed the last row.

**Test.** `test_one_slow_delivery_does_not_raise_the_expected_blend_time` in `tests/unit/node/state/test_lifecycle.py`.
