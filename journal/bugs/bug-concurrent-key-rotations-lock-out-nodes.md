# Two key rotations at once locked nodes out

**Found.** An independent test of the operator's tools found it. After two `secrets rotate nodes` at
once, a node still reached no majority 180 s later.

**Cause.** Each rotation computes the generations once, and so dropped the one that the other had
made nodes require.

**Fix.** Commands that write `cluster.toml`, keys or the admin token lock the cluster directory, and
run in turn. Between two directories, a node replaces its key only if it still has the one that the
rotation expects, and a rotation checks every node before each step. The rotation that loses is then
an interrupted one, which is safe. A lease in the commit log was rejected: `--trust-outdated` must
work without a quorum.

**Cost.** One request to each node for each step. Nodes of release 0.3.0 have only the lock's
protection.

**Test.** `test_rotations_from_one_directory_run_in_turn` and
`test_a_rotation_that_another_has_overtaken_changes_no_node` in
`tests/cluster/test_directory_copies.py`.
In 13 pairs of real commands from two directories, 0 to 11 s apart, at least one succeeded each time,
and all three nodes were ready afterwards.
