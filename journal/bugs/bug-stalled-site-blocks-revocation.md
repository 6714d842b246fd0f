# A site's stalled requests made `sites revoke` fail

**Found by** an independent test of operations. After 280 stalled space definitions, the admin API
answered "256 requests are queued".

**Cause.** Admin requests had their own slots, but shared the queue's limit with everyone.

**Fix.** Each kind of caller has its own queue. See
[the blocked probes](bug-stalled-definition-blocks-probes.md).

**Test.** `test_stalled_bodies_of_sites_keep_nobody_else_out` in
`tests/unit/node/frontend/test_forwarding.py`.
