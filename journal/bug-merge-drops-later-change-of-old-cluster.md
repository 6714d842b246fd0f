# A restore dropped later changes of the old cluster

**Found by** an independent test of a move, during which both clusters were changed.

| Later change in the old cluster | Cause | Result |
|---|---|---|
| A new token for an operator that the new cluster had also added | Equal commands counted as equal changes | `restore` refuses, and lists the command |
| A site's tags | They were merged only with a new token | If only one cluster has enrolled the site since they diverged, its tags count |
| A new token for a site that the new cluster had also rotated | The old cluster's tokens never replace the new one's | Unchanged, and now in the manual |

In the last case, only the new cluster's token works after the move, and the old cluster never had it, so it did not
withdraw it. Ending it would lock out the site of an operator who replaced a leaked token in both clusters.

**Open.** If both clusters enrolled the site, one's tags are lost even if only they were changed. An audit entry has no
tags, and the state from which the two diverged may be gone.

**Test.** `tests/unit/admin/backup/test_concurrent_changes.py`. The open case, and that of a site's token, are
expected to fail.

A weaker promise is no fix, so the manual's exception for rotations was removed again. The bug is a known issue.
