# A paused node applied an admin request minutes later

**Found by** the design review of [admin retries](../operations.md#retrying-admin-requests). A node that was
paused just after it had received a `revoke` could commit it after the site had been enrolled again.

**Cause.** Neither the request nor its command said which state it was meant for.

**Fix and cost.** See [preconditions](../admin-preconditions.md).

**Tests.** `test_a_request_that_a_pause_delayed_undoes_no_later_change` in
`tests/unit/routes/test_concurrent_changes.py`, and
`test_a_request_that_a_node_reads_late_undoes_no_later_change` in
`tests/cluster/test_interrupted_site_changes.py`.
