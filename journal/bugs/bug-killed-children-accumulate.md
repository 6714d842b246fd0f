# On a stalled device, killed storage processes accumulated without a limit

**Found by** an independent review of the [fix for killed children](bug-killed-child-is-never-replaced.md), before its release.

**Symptom.** A node was on XFS, on a loop device whose backing file system was frozen. After its storage process was killed once, the node gained one unkillable process every 5 s: 13 after a minute, of about 55 MB each. Release 0.4.0 kept one. Freezing the node's own file system does not show it, because that blocks no read.

**Cause.** Each replacement listed the segments in its main thread, and waited uninterruptibly for the directory's lock. The state process killed it after 4 s, and started the next without waiting for its exit.

**Fix.** A restart loop waits while two of its killed children remain. The limit is for each loop, so that the front ends do not count against each other. Moving that listing to a thread would have covered only this one call.

**Test.** `test_killed_children_that_do_not_exit_do_not_accumulate`. In the case above, the node now keeps two, and still serves its blends.
