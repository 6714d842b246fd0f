# A damaged operators file outranked the commit log

**Found by** an independent test of the cluster's core. After damage to `operators.msgpack`, the node
used the file's operators in place of the cluster's.

**Cause.** The file had no checksum, and won against the state whenever its revision was not lower.

**Fix.** The file has a checksum and names its cluster. Once the node has read the log to its head, the
state alone decides.

**Test.** `test_damaged_saved_operators_are_not_used` and
`test_the_state_overrides_the_saved_operators_once_the_log_is_read` in
`tests/unit/serving/access/test_authentication.py`.
