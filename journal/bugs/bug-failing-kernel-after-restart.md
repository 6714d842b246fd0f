# After a full restart, a node with a failing kernel held its polls

**Found by** an independent test of [the earlier fix](bug-failing-kernel-holds-polls.md). All nodes restarted
just after a close, and one failed its kernel check. Its 24 polls took 95 s.

**Cause.** While no node served, a poll attached itself to the local job, which waited for the check to pass.
So did a poll whose fetch from the owner had failed.

**Fix.** Once the check has failed, each computation fails instead of waiting. Its polls get 503, and their
retries fetch the blend from its owner.

**Test.** `tests/unit/rounds/test_failed_kernel_check.py`.
