# On a stalled disk, a dead compute or storage process was never replaced

**Found by** an independent test of a node's processes. The node answered every poll with 503 until its disk worked again.

**Cause.** A thread that waits for the disk survives SIGKILL, so the child kept its end of the channel open. The state process
waited for that channel to close, and then for the exit status.

**Fix.** A kill also shuts the channel down, and the exit status is collected in the background. The old storage process may
still finish an append, which could land inside a record of the new one. So no write counts for that disk until the old one is gone.

**Test.** `test_a_killed_child_that_does_not_exit_loses_its_connection`.
