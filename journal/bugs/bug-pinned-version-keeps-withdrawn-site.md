# With algorithm version 1 or 2 pinned, a withdrawal did not void earlier blends

**Found by** the design of [withdrawals](../withdrawals.md), which accepted it. After `revoke`, `rotate` or
`delete`, other sites kept counting with blends that contained the site.

**Cause.** A site drops earlier blends when `settings_digest` changes. In version 2 that hashes only the
round's excluded sites, and the function from a round to its blends must not change.

**Fix.** The wrong guess was that the digest therefore cannot change: its input can. From feature level 4 on,
such a round's excluded sites have one more entry, `/first-valid-round/N`, which no site can have as its
identifier. A blend of version 1 had no digest, and now has one only if its round has that entry. No release
wrote one, so stored rounds keep their bytes, and sites of 0.2.0 and 0.3.0 obey it. Letting sites retain no
blend without a digest was rejected: unlabelled sites would stop counting whenever their peers are offline.

**Cost.** A pinned cluster that has had a withdrawal voids its sites' retained blends once, at the upgrade.
A released `rounds verify` reports a difference in such a round of version 1.

**Test.** `test_a_withdrawal_voids_the_blends_of_a_pinned_algorithm_version` in
`tests/unit/control/state/test_level_4.py`.
