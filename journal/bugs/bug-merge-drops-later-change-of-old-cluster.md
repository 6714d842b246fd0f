# A restore dropped later changes of the old cluster

**Found by** an independent test of a move, during which both clusters were changed.

| Later change in the old cluster | Cause | Result |
|---|---|---|
| A new token for an operator that the new cluster had also added | Equal commands counted as equal changes | `restore` refuses, and lists the command |
| A site's tags | They were merged only with a new token | [The later tag counts](bug-merge-ignores-later-rotation.md) |
| A new token for a site that the new cluster had also rotated | The old cluster's tokens never replaced the new one's | [The later token counts](bug-merge-ignores-later-rotation.md) |

**First attempt.** The tags of the only cluster that had enrolled the site counted, which failed if both had. The manual
made an exception for rotations, which was no fix and was removed.

**Test.** `tests/unit/admin/backup/test_concurrent_changes.py`.
