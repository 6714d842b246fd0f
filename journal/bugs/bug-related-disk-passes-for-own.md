# A restore took a related one-node cluster's disk for the named cluster's

- **Found by** a review of how a restore identifies disks.
- **Symptom:** with a predecessor's disk in the bundle and no `commit-log.sqlite`, `restore` took that cluster's tokens for the named cluster's, and so revived a revoked one.
- **Cause:** such a disk is identified by the admin token that its checkpoint knows, and a restore keeps that token.
- **Fix:** the links between directories have each restored cluster's first round. A checkpoint below the cluster's own first round, or at a successor's or above, is another cluster's.
- **Another restore of the same source** stayed open at first, because a cluster that first starts after that restore has such rounds itself. But each restored disk keeps the round of its first state, which is the one in its link. A disk with another link's round is another cluster's. A comparison with the bundle's `snapshot_digest` was rejected, because a damaged file would then hide the cluster's own disk.
- **Still open** if the predecessor's directory is gone too.
- **Test:** `test_a_predecessors_disk_does_not_pass_for_the_successors` and the three tests after it in `tests/unit/admin/backup/test_source_identity.py`.
