# The open round was never repaired

**Found by** an independent test of storage. Sites uploaded while one node restarted. A second node then
lost `segments/`, `status --check` passed, and the third disk was replaced. Every blend of the round
answered 410.

**Cause.** Repair skipped the open round unless the membership changed, and readiness did not depend on
repair. A healthy cluster could so hold one copy.

**Fix.** Repair looks up each receipt of the open round once, and all of them again if the file was
changed by anything but an append. A node's status is not ready until it has verified its segments after
a start or a loss.

At first `/readyz` waited for the whole repair too. A fault test with stalled reads then found no ready node,
and a load balancer would have dropped them all after a power failure. `/readyz` now waits at most 5 s.

**Test.** `test_an_upload_of_the_open_round_that_missed_this_disk_is_fetched` and
`test_a_node_that_lost_records_is_not_ready_until_it_has_them` in
`tests/unit/control/archive/test_repair.py`.
