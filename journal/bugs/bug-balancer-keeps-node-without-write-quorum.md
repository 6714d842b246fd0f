# The balancer kept a node that could store no upload

**Found by** an independent test of the fixes to membership. One node had a full disk and had lost its
link to a second. Its sites got `disk_full` for 60 s, beside a healthy majority.

**Cause.** [The balancer's probe](bug-low-disks-empty-the-balancer.md) counted the node's own disk
toward its majority.

**Fix.** A failing disk does not count while another node is ready, and such a node's `disk_full` closes
the connection.

**Test.** `test_sites_leave_a_full_node_that_reaches_too_few_others` in `tests/faults/test_balancer.py`.
