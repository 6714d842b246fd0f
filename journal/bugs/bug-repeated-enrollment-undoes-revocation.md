# A repeated enrollment made a restore drop a revocation

**Found by** an independent test of [the fix that caused it](bug-restore-undoes-later-enrollment.md). During a move, the new
cluster rotated a token, the old one revoked the site, and the new one printed the token again. A restore kept it valid.

**Cause.** Every `sites enroll` counted as the issue of a token.

**Fix.** One that follows an issue without a withdrawal between them does not count.

**Test.** `test_a_repeated_enrollment_does_not_change_the_merge` in `tests/unit/admin/backup/test_concurrent_changes.py`.
