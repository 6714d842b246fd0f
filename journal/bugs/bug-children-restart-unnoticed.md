# Children restarted ten times a second without an alert, and could be of another release

**Found by** a review of the source.

**Cause.** Each kind of child had a loop with a fixed delay, and the storage process had no counter. A child starts from the
installed files, which an upgrade replaces before the node restarts. Five tasks that watch the etcd member dropped their exceptions.

**Fix.** One loop restarts all three kinds, with a growing delay. `ProtoblendProcessesRestarting` watches their counters. A child of another
release stops its node, which also works for a parent of 0.4.0. The member's tasks log their failures.

**Test.** `tests/unit/serving/ipc/test_supervisor.py`.
