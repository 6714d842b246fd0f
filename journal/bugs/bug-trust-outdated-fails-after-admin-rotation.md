# `--trust-outdated` failed after an admin rotation

**Found.** An independent test of the operator's tools found it. The node stayed out, and the
command exited with 0.

**Cause.** A node with outdated keys cannot read the log, so it answered the new admin token with
503.

**Fix.** The command also sends a signature of the CA for that node and cluster. A node that cannot
check the token accepts it for the two key routes alone, where it still takes only newer keys from
the CA. Keeping earlier tokens was rejected: another directory may have rotated them. A named node
that does not answer is now an error.

**Cost.** None. A node of release 0.3.0 still needs its files copied.

**Test.** `test_node_that_also_missed_the_admin_rotation_is_readmitted` in
`tests/cluster/test_outdated_keys.py`.
