# A restore reverted the tags that a rotation had set

**Found by** an independent test of [the fix that caused it](bug-merge-drops-later-change-of-old-cluster.md). During a move,
the old cluster repeated an enrollment, and the new one rotated the token with `cohorts`. A restore emptied the tags.

**Cause.** The merge assumed that only an enrollment changes tags. In the HTTP API, a rotation can too.

**Failed attempts.** Letting no empty tag replace that of the rotating cluster still reverted a tag that had a value.
Preferring the rotation would lose an enrollment's tags to every `sites rotate`, which sends none.

**Fix.** An audit entry [records which tags it has set](bug-merge-ignores-later-rotation.md).

**Test.** `tests/unit/admin/backup/test_concurrent_changes.py`.
