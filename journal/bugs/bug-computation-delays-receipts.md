# A large node gave almost no receipts while it computed

**Found by** the load test of 400,000 sites. Receipts that were due during a delivery had a p99 of 16 to 19 s.

**Cause.** The state process raised the niceness of its 24 front ends until they had a sixth of the cores. Each then sent blends for 0.1 s of CPU time, or seconds on the clock, between two
reads. Sites repeated their requests on new connections, whose handshakes were delayed too.

**Fix.** The front ends keep their priority, and read requests between every 64 blends while they keep up. The SDK keeps its other requests away from the delivery. [The design](../listener-steps.md) has the trials,
and [the table](../time-table.md) the result. Sites of 0.4.0 still send more requests than the nodes can answer promptly.

**Test.** `test_a_fleet_is_answered_in_steps_and_without_the_state_process` in `tests/unit/delivery/test_long_poll.py`. The expected failure that calculated the share of the added niceness was deleted with that setting.
