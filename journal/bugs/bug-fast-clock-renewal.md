# Renewals and new bundles under a fast clock were not valid yet

This entry describes release 0.3.1. [key-epochs.md](../key-epochs.md) supersedes its open cases and tests.

**Found by** an independent reading of the operator's commands. On a machine whose clock was 30 days fast, `certificates renew`,
`nodes add` and `nodes set-public-url` succeeded, and wrote certificates that started 23 days later.

**Cause.** Only `secrets rotate nodes` compared its clock with the nodes' clocks.

**Fix.** All four commands call `require_valid_start_time` before any change.

**Cost.** They also refuse a right clock while the median clock of the nodes that answer is 7 days or more behind.

**Open.** A renewal must work when no node answers, as after an expiry, and then has no other clock. Nor have `certificates issue`,
which contacts no node, and the commands of a local cluster.

**Tests.** `tests/cluster/test_fast_clock.py`. `test_a_renewal_that_reaches_no_node_writes_no_future_certificate` is expected to fail.

An independent test of this fix found that it missed nodes of 0.3.0 that only a load balancer reaches. That status now
also takes its time from the `Date` header (`test_a_fast_clock_rotates_no_key_of_a_released_node`).
