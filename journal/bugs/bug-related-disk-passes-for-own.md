# A restore took a related one-node cluster's disk for the named cluster's

- **Found by** a review of how a restore identifies disks.
- **Symptom:** with a predecessor's disk in the bundle and no `commit-log.sqlite`, `restore` took that cluster's tokens for the named cluster's, and so revived a revoked one.
- **Cause:** such a disk is identified by the admin token that its checkpoint knows, and a restore keeps that token.
- **Fix:** the links between directories have each restored cluster's first round. A checkpoint below the cluster's own first round, or at a successor's or above, is another cluster's.
- **Still open** for a later restore of the same source, and if the predecessor's directory is gone. A cluster that first starts after that restore has such rounds itself.
- **Test:** `test_a_predecessors_disk_does_not_pass_for_the_successors` and the two tests after it in `tests/unit/admin/backup/test_source_identity.py`.
