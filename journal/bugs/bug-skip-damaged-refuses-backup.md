# `--skip-damaged` refused a backup with a damaged certificate

**Found.** An independent test of backups found it. One flipped bit in `cluster/node1/server.pem`
left no round restorable.

**Cause.** All of `cluster/` was extracted in one call, without regard to the option.

**Fix.** Each file is extracted by itself, and a damaged one is left out. The restore fails only if
no related directory has a file that it needs.

**Cost.** None.

**Test.** `test_skipping_damage_restores_every_round_despite_any_damaged_cluster_file` in
`tests/unit/admin/backup/test_backups.py`.
