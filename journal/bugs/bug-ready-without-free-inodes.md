# A node was ready although it could store no upload

**Found by** an independent test of storage. Without a free inode, every upload got 503, but `/readyz` and
`status --check` reported health.

**Cause.** The probe overwrote one byte of an existing file, and readiness ignored the errors of real writes.

**Fix.** The probe also creates an unnamed file beside the segments. After a failed write to the open round's
segment, the node repeats one of its records every second, and is not ready until that succeeds. It cannot wait
for the next upload, because a load balancer sends none to a node that is not ready.

**Test.** `tests/unit/control/membership/disk/test_probe.py`, and
`test_a_node_is_not_ready_while_the_open_segment_takes_no_upload` in `tests/faults/test_unwritable_disks.py`.
