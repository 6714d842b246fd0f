# A site did not find the live nodes among many silent ones

**Found by** independent tests of the SDK.

**How it showed.** An agent whose six or seven configured URLs dropped all packets never reached its saved node. With 0.4.0 it had needed 60 to 74 s. And if eight workers lost their power at a close, sites needed over 60 s to find one of three aggregators.

**Cause.** After a handshake's timeout, a site makes [one attempt at a time](../site-pacing.md), of 10 s and a backoff. That rule was measured with three nodes, where silence of two means overload.
A failure also counted for only 30 s, so each new request began again with the first URLs.

**Fix.** While three or more nodes without a recent failure are left to try, attempts overlap as before, and a handshake is hedged without the 8 s for a third node. A cluster of three never meets that condition.
Among nodes without a connection, those that failed longest ago rank first.

The agent now has its blend after 50 and 54 s. In 150 simulated losses of the workers, the last blend fell from 79 to 47 s.

**Tests.** `test_successive_requests_reach_a_saved_node_behind_many_silent_ones` in `tests/unit/site/client/test_failover.py`, and
`test_aggregators_are_found_in_time_after_eight_workers_have_lost_power` in `test_power_failure.py` beside it.

**Cost.** A review ran real SDK sites against front ends that were stopped for about 95% of the time. The overlapping attempts opened more connections, but the last site was served sooner than before.
Each cell has the last site's seconds and the connections for each site. Each is one run, except two of the fix in the first row.

| Case | 0.4.0 | Before the fix | With it |
|---|---|---|---|
| 1,500 sites start at once, 7 nodes | 62, 4.6 | 62, 4.1 | 56, 5.2 |
| 1,200 sites start at once, 5 nodes | 56, 4.4 | 55, 3.7 | 50, 4.0 |
| They poll after a full restart | 45, 3.6 | 57, 2.9 | 50, 3.2 |

With 2,100 sites on 5 nodes, no version served all within 100 s. The fix served 1,313 and 1,464, against 1,374 before it. An earlier run, beside other work, gave 1,391 against 1,879, and 1,997 with 0.4.0.

**Still open** if `expected_blend_seconds` is 2 or more. A hedge then waits about as long as a handshake's timeout, so attempts do not overlap. In simulation, up to 10% of the sites
were late after the loss of eight workers, by up to 30 s. A shorter delay would multiply a large fleet's handshakes after a restart, which was not measured. `test_power_failure.py` has the expected failure.
