# A restore reverted the tags that a rotation had set

**Found by** an independent test of [the fix that caused it](bug-merge-drops-later-change-of-old-cluster.md). During a move,
the old cluster repeated an enrollment, and the new one rotated the token with `cohorts`. A restore emptied the tags.

**Cause.** The merge assumed that only an enrollment changes tags. In the HTTP API, a rotation can too.

**Partial fix.** Only a deletion clears a tag, so without one, an empty tag no longer replaces that of the rotating cluster.

**Open.** A tag that had a value before the rotation still reverts to it. Neither audit entry says whether it changed tags.
Preferring the rotation would lose an enrollment's tags to every `sites rotate`, which sends none.

**Test.** `tests/unit/admin/backup/test_concurrent_changes.py`. The open case is expected to fail.
