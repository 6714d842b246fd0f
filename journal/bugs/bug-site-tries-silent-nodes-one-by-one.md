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
