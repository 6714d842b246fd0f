# A node that failed to join stayed in the write quorum after its removal

**Found by** an independent test of the cluster's core. A fourth aggregator could not start etcd, and
was removed and then stopped. The status was healthy, but after the loss of one more node every upload
failed.

**Cause.** The node's next attempt to join superseded its own removal, which resumes only when the
admission ends.

**Fix.** The state machine refuses the admission of a leaving node, and the node no longer asks for it.

**Test.** `test_a_joining_node_cannot_supersede_its_own_removal` in
`tests/unit/control/state/test_level_4.py`.
