# With algorithm version 2 pinned, only `exclude` withdrew a site

**Found by** the design of [withdrawals](withdrawals.md), which accepted it. After `revoke`, `rotate` or
`delete`, other sites kept counting with blends that contained the site.

**Cause.** A site drops earlier blends when `settings_digest` changes. In version 2 that hashes only the
round's excluded sites, and the function from a round to its blends must not change.

**Fix.** The wrong guess was that the digest therefore cannot change: its input can. From feature level 4 on,
such a round's excluded sites have one more entry, `/first-valid-round/N`, which no site can have as its
identifier. Version 1 has no digest, so its blends cannot carry a withdrawal.

**Cost.** A pinned cluster that has had a withdrawal voids its sites' retained blends once, at the upgrade.

**Test.** `test_a_withdrawal_voids_the_blends_of_algorithm_version_2` in
`tests/unit/commit_log/test_level_4.py`.
