# `sites rotate` and `sites delete` failed while the first node was cut off

**Found by** an independent test of operations. Every attempt went to that node, got 503, and was not
resent, because these requests were not idempotent.

**Cause.** Nothing selected a node with a quorum before the change.

**Fix.** A command first reads the [revision](../admin-preconditions.md), with failover. The node that answers
gets the change, and with a revision the change may be resent to any other.

**Test.** `test_a_rotation_goes_to_a_node_with_a_quorum` in `tests/unit/admin/client/test_api.py`.
