# A node that dies during a key rotation stalls it for 180 s

This entry describes release 0.3.1. [certificate-delivery.md](../certificate-delivery.md) supersedes its open cases and tests.

**Found by** an independent test of the operator's commands, at least three times. `secrets rotate nodes` waited 180 s,
named the node and exited 1. The repeated command succeeded. The old keys work until then.

**Cause.** After each node's new keys, the rotation waits for every node that was ready at its start.

**Open.** The status cannot tell a dead node from one that is restarting, paused or overloaded. Two fixes were considered, and
not built:

- Continuing without a silent node makes the others refuse it, until an operator copies its keys. A brief fault would then
  cost the cluster its fault tolerance.
- Failing at the first refused connection ends a rotation that now survives the restart of a node.

The command can be interrupted and repeated at any time. It then skips the node.

**Test.** `test_a_node_that_dies_during_a_rotation_causes_no_timeout` in `tests/cluster/test_refused_keys.py` is expected to fail.
