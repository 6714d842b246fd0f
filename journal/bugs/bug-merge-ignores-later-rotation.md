# A restore kept a token that the old cluster's later rotation should have ended

**Found by** an independent test of a move, in which both clusters rotated one site's token.

**Cause.** An audit entry did not say what an enrollment or a rotation had changed. An enrollment may only show a token, and
either may or may not set tags. So the merge took a token only if its generation proved it new, which no token of the old
cluster does, and it guessed at tags. [Two](bug-merge-drops-later-change-of-old-cluster.md) [other](bug-merge-reverts-tags-of-rotation.md)
bugs had this cause.

| Option | Result |
|---|---|
| Compare both clusters with the backup | The backup may be older or newer than the state from which they diverged |
| A time for each field of a site's record | Enlarges every record of every checkpoint, and a deleted site has none |
| Flags that the state machine adds to the entry | Their compression could differ between nodes, and tags that need a second log entry would be missed |
| Flags that the node adds when it prepares the command | Chosen, from feature level 4 |

**Fix.** A site's token, each tag and its exclusion are merged separately, and the latest entry that changed one counts.
A token stays valid only if an entry that the other cluster lacks has issued it. The other has then never had it.

**Cost.** A compressed byte for each site in such an entry. The nodes' clocks now also order a new cluster's withdrawal and
an old cluster's later token. If they are further apart than the two commands, the site keeps that token. A token that a
cluster has had and withdrawn stays invalid under any clock.

**Test.** `tests/unit/admin/backup/test_random_merges.py` compares seeded changes with a sequential model, and merges up to
seven clusters repeatedly, with entries of both formats and wrong clocks. The old merge failed 89 of its first 120 cases.
Four drafts of the fix revived a token in repeated merges, the rarest in one of 2,000 seeds:

| Draft | Mistake |
|---|---|
| An old entry's enrollment after a withdrawal has issued a token | A merged log also has the withdrawals that lost |
| A generation above the merged record's is new | A merge of three had dropped a higher one |
| Two different tokens without a withdrawal are both new | An earlier merge can have replaced one |
| The first enrollment has issued a token that is new | Another cluster's entry can have issued it |

The final merge passed 3,001 seeds each with right clocks and with errors of 300 s, and 2,801 with 30 s.
`tests/cluster/test_changes_during_move.py` runs two real clusters.

**Open: `merge_misorders_enrollment_of_0_3_0`.** Entries from below level 4 have no flags, and two different histories can leave
the same entries. Rotations, revocations, deletions and exclusions are still ordered. An enrollment counts as an issue only
where that can be deduced, so the old cluster's can lose to an earlier change. For tags, a recorded change ranks above such an
enrollment, and that above such a rotation. Of two such enrollments, the later one counts, even if it set no tag. Three cases of
`test_concurrent_changes.py` are expected to fail.

**Closed in 0.4.0.** The merge is deleted: [one source, and a union of withdrawals](../restore-sources.md#one-source-from-040-on).
