# `cluster up` stopped a majority if one node could not start

**Found.** The [user trials](../user-trials.md) found it. One invalid `node.toml` also made `cluster
down` fail.

**Cause.** Any error stopped every node that the command had started.

**Fix.** It starts each node that it can. If a majority runs, it leaves them running and names the
failures, with exit status 1 under `--detach`.

**Cost.** None.

**Test.** `test_cluster_up_leaves_a_majority_running_if_one_port_is_in_use` and
`test_cluster_up_serves_sites_although_one_node_has_an_invalid_option` in
`tests/cluster/test_absent_nodes.py`.
