# Polls waited without a limit for a compute process that crashed or compiled

**Found by** an independent test of a node's processes. The other nodes had the blends, but this one held its polls for their whole `wait`.

**Cause.** A poll waited for a board, which only the compute process creates. After a full restart, it could also wait for the
local kernel, although another node had begun to serve.

**Fix.** Both waits end after 10 s if another node serves, with 503. The time runs from the first process that ended without
finishing the newest round, so a process that starts and then crashes in each round does not reset it. A late kernel check takes the
path of [a failed one](bug-failing-kernel-after-restart.md). In the original case, the blends now arrive 11 s after the close.

We rejected a deadline for every poll: a large fleet's blends can take over 30 s, and its retries would then overload the nodes.

**Tests.** `test_polls_leave_a_node_without_a_compute_process` and `test_a_computation_leaves_a_slow_check_only_for_a_serving_node`.
