# `status` missed an unfinished rotation, and expiries under `[files]`

**Found by** independent tests of the operator's tools. `status --check` passed while the old keys still
worked, and no warning preceded the expiry of a certificate at another path.

**Cause.** The command read only the default paths in the cluster directory.

**Fix.** It reads the configured paths, and each node reports its certificates' expiries and whether it is
between two generations. `nodes add` uses that too if it reaches only a load balancer. Nodes of 0.3.0
report neither, and through a balancer only one node's report arrives.

**Test.** The two `test_status_` tests in `tests/cluster/test_refused_keys.py`.
