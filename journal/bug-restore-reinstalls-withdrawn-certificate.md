# A restore reinstalled a certificate that had been replaced after the backup

**Found by** an independent test of [an earlier fix](bug-restore-drops-own-certificate.md). The cluster had
returned to the generated CA, and its sites refused the restored nodes.

**Cause.** The search for the operator's own certificate skipped a generated one, and went on to the backup.

**Fix.** A generated pair at a bundle's configured paths supersedes later directories and the backup, unless
its directory predates `certificates install`. A survivor's own certificate still counts.

**Open.** If `[files]` names a path that this machine lacks, the generated pair in the cluster directory may
be unused, so the backup's certificate wins. Stopping there too would lose a certificate that only the backup
has. A predecessor that is named as `--cluster` also precedes its successor. The reverse order would prefer a
restored copy that never served. Both cases are expected to fail.

**Test.** `tests/unit/admin/backup/test_restored_certificates.py`.
