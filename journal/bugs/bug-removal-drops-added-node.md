# A removal erased a node that was added meanwhile

**Found.** An independent test of the operator's tools found it. The added aggregator voted, but was
gone from `cluster.toml`.

**Cause.** `nodes remove` wrote back the list that it had read before waiting for the cluster.

**Fix.** It reads the file again under the directory's lock.

**Cost.** None.

**Test.** `test_a_removal_keeps_a_node_that_was_added_meanwhile` in
`tests/unit/admin/provisioning/test_nodes.py`.
