# `backup -` wrote a corrupt file and exited with 0

**Found by** an independent test of backups. It needed `PYTHONUNBUFFERED`, and a signal or `O_NONBLOCK` while the pipe was full.

**Cause.** Under that variable, standard output is a raw file, whose `write` may take only a part. `print` ignores that too, so every command was affected, also those that print tokens.

**Fix.** The entry point replaces standard output by a buffered stream that waits for a full pipe. A backup to a redirected file is flushed to its disk before it counts as complete.

With intact files, the reproduction still failed: the third restore of a running cluster to other hosts was refused, because the second one was reached through the first one's link. Direct links are now read first.

**Test.** `tests/unit/cli/test_standard_output.py`, and `test_a_running_cluster_can_be_restored_to_other_hosts_repeatedly`.
