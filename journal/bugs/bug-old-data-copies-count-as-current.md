# Old copies of `data/` counted as proof of current tokens

**Found.** An independent test of the operator's tools found it. Copies from an earlier outage were
still in the cluster directory. After all disks were lost, `restore` called the tokens current, and
a revoked one got 200.

**Cause.** A copy counted as old only if it lacked a known revocation.

**Fix.** It is also old if it lacks the newest checkpoint that the backup or `registry.snapshot`
records, because a majority stored that one. Comparing rounds or revisions was rejected: current
disks lag in both until the next checkpoint. A copy that is newer than both files cannot be told
from a stopped cluster, so the output gives the time of its last change.

**Cost.** `registry.snapshot` has one more field, which earlier releases ignore.

**Test.** `test_an_old_copy_of_the_disks_is_no_proof` in
`tests/unit/admin/backup/test_later_registry.py`.
