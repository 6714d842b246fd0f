# A cancelled `nodes remove` waited for an hour

**Found by** an independent test of removals. That of node3 stalled on a dead node2, and `nodes remove node2` cancelled it.
The first command kept waiting, without output.

**Cause.** It waited only for its node to stop voting.

**Fix.** It fails, and names the other removal, once that has left the minimum number of aggregators.

**Test.** `test_a_removal_fails_only_if_another_removal_cancels_it` in `tests/unit/admin/provisioning/test_nodes.py`.
