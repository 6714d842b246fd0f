# One command of 0.3.0 made a restore lose an enrollment and revert tags

**Found by** an independent test of [the merge's flags](bug-merge-ignores-later-rotation.md), which had caused it.

**Cause.** A command of 0.3.0 saves `registry.snapshot` without `AuditRecord.site_changes`. That field was part of an entry's
equality, so a merge took each shared enrollment and rotation for two changes. The copy with flags outranked later entries.

**Fix.** Entries are compared without the field. The merge reads the flags of a shared entry from either copy.

| Draft | Seeded histories that revived a token |
|---|---|
| The merged log keeps the flags of either copy | 4 of 2,100 |
| It keeps only flags that both copies have, and a token whose cluster's last counted entry is a withdrawal is in doubt | 2 of 9,000, and 0 of 4,500 without stripped copies |

In three of the four, an earlier merge had chosen a token without the flags, which then attributed it to a later entry. In the
fourth, an enrollment without flags had outlasted a deletion in an earlier merge, so the deletion's time counted for its token.

**Cost.** Changes that only such a snapshot has are ordered like those of 0.3.0, which is `merge_misorders_enrollment_of_0_3_0`.

**Test.** The cases with stripped copies in `tests/unit/admin/backup/test_random_merges.py`.

**Open: `repeated_merge_revives_token_of_0_3_0`.** In the two remaining histories, one merge counted an enrollment without flags
as an issue, so a token outlasted another cluster's rotation. The next merge had other shared entries and did not count it. It
attributed the token to that rotation, which was later than a third cluster's deletion. Doubting each token whose cluster has a
later enrollment without flags would also revoke right tokens in an ordinary move from 0.3.0, so it was not done.

**Closed in 0.4.0.** The merge and the flags are deleted: [one source, and a union of withdrawals](../restore-sources.md#one-source-from-040-on).
