# A blend never expired while all later ones were empty

**Found by** an independent test of the clients. A site still counted with it after the promised two
weeks.

**Cause.** Only a blend with classes made the earlier one age.

**Fix.** An empty blend drops one that is over 1,584 rounds older, which are 11 days.

**Second fix.** A restored cluster numbers its first round by Unix milliseconds, so a step above 20,000 rounds counted as no age. Two restores
within 20 s therefore expired the blend. The limit is now 2,304, which is 16 days of rounds, or 2.3 s between two restores. The second
would have to begin before the first has served a blend. A site that was offline for over 16 days now keeps its blend through 11 more days of empty ones,
as it does through others. Making `restore` wait for 20 s was rejected, and so was a first round ahead of the clock, which a third restore could undercut.

**Third fix.** Only a step to a round above 10^9 can be a restore. On a cluster that was never restored, the first empty blend after over 16 days
offline now expires the earlier one.

**Open: `restored_cluster_keeps_expired_blend`.** On a restored cluster, 17 days offline and a second restore 2.4 s after the first are the same step.

**Open: `quick_second_restore_expires_blend`.** The lower limit only narrows the case. Two restored clusters whose nodes start 1.6 to 2.3 s apart
still expire the blend of a site that moves from the first to the second, and a smaller gap ages it by up to 11 days. A blend does not say that
its cluster was restored, so that step looks like 11 to 16 days offline. A fix needs the cluster's first round in the blend, and was not built.

**Tests.** `tests/unit/site/model/test_restored_rounds.py`, and `test_last_blend_expires_in_the_second_week_of_empty_blends` in
`tests/unit/site/test_foreign_blends.py`.
