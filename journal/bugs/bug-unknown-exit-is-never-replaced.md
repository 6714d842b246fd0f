# An etcd member that exited with an unknown message was never replaced

**Found by** a review of the limits in [failure-or-loss](../failure-or-loss.md). Such a node stayed out of
the cluster until an operator emptied its disk.

**Cause.** Only a message that named etcd's storage counted as a crash.

**Fix.** Thirty such exits in a row count too, while the others have a quorum and the program's version
fits. The replacement loses nothing, because that quorum holds the log. A known outside cause, such as a
port in use, still never counts.

**Test.** `test_a_member_that_always_exits_for_an_unknown_reason_is_replaced` in
`tests/unit/control/membership/test_supervisor.py`.
