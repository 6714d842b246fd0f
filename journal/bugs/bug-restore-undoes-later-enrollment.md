# A restore revoked a site that had been enrolled again

**Found by** an independent test of a move to other machines. A site was revoked, and another excluded, in both
clusters. The new cluster later enrolled and included them. A restore of it undid both, and reported current tokens.

**Cause.** The merge compared only the times of withdrawals, and applied exclusions without any time.

**Fix.** A token stays if its enrollment is later than the other cluster's withdrawal, and its generation is above any
that the other cluster has had for the site. The time alone would not do: a repeated `sites enroll` shows the old token,
and clocks may be wrong.
So a token that the old cluster issued never overrode a withdrawal in its successor, until [a later fix](bug-merge-ignores-later-rotation.md).
Exclusions have no generation, so the later entry counts, as the manual says. A wrong clock can therefore misorder an
exclusion in one cluster and an inclusion of the same site in the other.

Operators had the reverse mistake. One that a cluster had removed and added again survived the other cluster's later
removal. That removal now counts, and `restore` asks for a rotation of the site key, as for any other.

**Test.** `tests/unit/admin/backup/test_concurrent_changes.py` merges every sequence of three changes, from both directories.
