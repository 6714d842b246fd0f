# One wrong clock admitted devices with an expired join token

**Found by** an independent test of clock faults. A node an hour ahead also refused a valid token
for good.

**Cause.** The receiving node's clock set and judged the expiry.

**Fix.** Both use the cluster's time. A node that has not heard enough clocks to decide answers 503,
and the device tries another.

**Test.** `test_a_join_token_expires_by_the_cluster_s_time` in
`tests/unit/routes/test_repeated_changes.py`.
