# Commands missed a node that another directory had added

**Found.** An independent test of the operator's tools found it. `cluster restart` went only through
the nodes in its own `cluster.toml`, as did the key rotation. From such a copy, `nodes add` wrote a
second bundle with a running node's name. After a rotation elsewhere, its node never joined.

**Cause.** The commands took the cluster directory for current.

**Fix.** All three compare it with the running cluster, and refuse if it lacks a node. `nodes
remove` accepts such a node, so that a lost directory blocks nothing. `nodes add` takes the
generation and the removed names from the cluster. Adding the missing node by itself was rejected:
the status lacks its ports, and the directory its bundle.

**Cost.** None. A missing worker that is stopped goes unnoticed.

**Test.** `test_commands_refuse_a_directory_that_lacks_a_node` and
`test_a_node_joins_after_a_rotation_from_another_directory` in
`tests/cluster/test_directory_copies.py`.
