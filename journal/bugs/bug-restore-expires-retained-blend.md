# After a restore, one empty blend dropped the retained blend

**Found by** an independent test of the recent fixes to the site. A site without labels, whose peers
were offline, had no count.

**Cause.** Every restore counted as a [withdrawal](../withdrawals.md), which changes `settings_digest`.
The site also took the jump of the round numbers for the age of its blend.

**Fix.** A restore voids blends only if a site was withdrawn after the backup, or if it cannot read
every later change. The restored cluster does not know who took part earlier, so its first
withdrawal always voids them. A site takes a step of over 20,000 rounds for a restore, and restarts
the expiry.

Keeping the blend on the site whatever the digest was rejected: the site would count with a peer
that was withdrawn just before the restore.

**Tests.** `test_round_numbers_of_a_restore_do_not_age_a_blend` in
`tests/unit/site/test_foreign_blends.py`, and the tests of restores in
`tests/unit/control/state/test_withdrawals.py` and `tests/unit/admin/backup/test_restoration.py`.
