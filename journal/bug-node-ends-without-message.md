# Two failures of the fault matrix on an overloaded machine

Both happened at a load average above 100 on 32 cores. Each test then passed 3 of 3 runs on a quieter
machine, which does not show that the system is right. Neither test was changed.

**A node ended without a message.** In `test_minority_is_cut_off` with five nodes, node1 and its etcd member
ended within 2 s after the test had killed two other nodes. Its log has no error, and the kernel logged no
segmentation fault and no lack of memory. That fits a SIGKILL, perhaps from another test that used a stale
process id, but the sender is unknown. An independent load test saw one silent exit too, under libfaketime.
A next step is to record each node's exit status in the fault tests.

**Too many new connections.** `test_sdk_sites_replace_a_failed_owner_on_open_connections` counted 52 against a
limit of 25, and failed 2 of 8 further cases under that load. In their histories, sites missed the round of the
fault, so the count included the next round's ordinary connections to standbys. We infer
[a starved driver](bug-starved-driver-misses-rounds.md).
