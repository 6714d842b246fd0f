# A restore revived a token if the backup came from a second directory

**Found by** an independent test of backups. The revoked token got 200, without a trust option.

**Cause.** Of two directories with one `cluster_id`, the last one read replaced the other's registry and link. That was the backup's, which has no disks.

**Fix.** The newest registry of each cluster counts, and the link and `--ignore` apply by `cluster_id`. The backup's directory also shows that copied disks are outdated.

**Test.** The four tests about the backup's directory in `tests/unit/admin/backup/test_source_identity.py`.
