# Low disk space stopped all blends behind the documented balancer

**Found by** an independent test of the clients. With every disk below `min_free_disk_bytes`, six of six
sites got no blend through HAProxy, although each node served it. A test of the core found the same.

**Cause.** The balancer checked `/readyz`, which fails for a node that cannot store but still serves.
That had refused only new connections. The `shutdown-sessions` of [an earlier
fix](bug-balancer-pins-sites-to-cut-off-node.md) also closed the open ones.

**Fix.** `/readyz?serving=true` fails only on a node that is cut off, unless the outage is shared.
Earlier releases ignore the parameter, so the balancer can change before an upgrade; a new path would
have failed on them.

**Test.** `test_the_balancers_probe_fails_only_where_sites_cannot_be_served` in
`tests/faults/test_balancer.py`.
