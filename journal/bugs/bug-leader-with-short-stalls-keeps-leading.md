# An etcd leader with short, repeated stalls kept leading

**Found by** an audit of the promises. Stalls of 0.9 s in every 6 s delayed all receipts for as long as they returned.

**Cause.** A member counted as slow only with 7 slow samples of the last 16.

**Fix.** A longer window applies to the leader alone. See [the design](../slow-nodes.md#short-stalls-that-keep-returning).

The test of that fix found a second bug. A node excluded other nodes with a failing disk or an unverified member as successors,
but not itself. So it could ask for the leadership before the right successor did. It now reads its own heartbeat too.

**Tests.** `test_a_leader_with_short_stalls_for_five_minutes_is_replaced` and
`test_a_node_with_a_failing_disk_does_not_choose_itself` in `tests/unit/control/membership/test_leadership.py`.
