# `nodes remove` of a cut-off node hung

**Found by** an independent test of operations. The node was cut off from the others, but not from the
operator. The command waited for up to an hour, and rotated no key.

**Cause.** The status took `is_voter` from each node's own answer, and that node could not learn of its
removal.

**Fix.** `is_voter` comes from the view with a quorum, for every node and every command.

**Test.** `test_a_removed_node_that_is_cut_off_is_no_voter` in `tests/unit/admin/client/test_status.py`.
