# The logs of `cluster up` grew without a limit

**Found.** A review of the documented limits found it. The logs share a disk with the data.

**Cause.** No process stays to rotate them after `--detach`.

**Fix.** Each of a node's processes checks the size before it writes a line. The first to see 32 MiB
renames the file, and each reopens it. Copying and truncating was rejected, because it loses lines.

**Cost.** One `fstat` for each line, in the log's thread.

**Test.** `test_cluster_up_rotates_a_full_log` in `tests/cluster/test_absent_nodes.py`.
