# One surviving disk counted as a majority

**Found.** An independent test of the operator's tools found it. With one absolute `data_directory`
in each `node.toml`, `recover` on a node's machine called the tokens current, and a revoked one got
200.

**Cause.** A disk was identified by the bundle that named its path.

**Fix.** Its own record identifies it, and it counts once, for the voter that has it. A replaced or rejoining
disk or another cluster's does not count. A `data/` that was copied into a bundle is read beside the
configured path.

**Cost.** None.

**Test.** `test_a_disk_counts_once_and_only_for_its_own_node` in
`tests/unit/admin/backup/test_later_registry.py`.
