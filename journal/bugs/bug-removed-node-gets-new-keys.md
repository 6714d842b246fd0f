# A key rotation gave a removed node new keys

**Found.** An independent test of the operator's tools found it. With a `cluster.toml` that still
listed the node, its new certificate opened the node and etcd ports.

**Cause.** The rotation went by `cluster.toml` alone. Another copy of the directory, the admin API
and an interrupted `nodes remove` all leave a removed node in it.

**Fix.** A node's status lists the removed names, and the rotation skips them.

**Cost.** None. A node of release 0.3.0, or one that has not read the log since its start, lists no
names.

**Test.** `test_a_node_that_another_directory_removed_gets_no_new_keys` in
`tests/cluster/test_directory_copies.py`.
