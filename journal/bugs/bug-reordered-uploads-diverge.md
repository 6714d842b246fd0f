# A restart lost an acknowledged upload, and nodes served different blends

**Found by** an independent test of the commit log. A site sent 65 uploads in a round, two of them out
of order, and one node restarted from a checkpoint before the last. That upload had got 201, and then
answered 404 on every node. Other sites' blends differed by node.

**Cause.** Two pieces of code derived a site's receipt count. A commit did not count a sequence below
the site's highest, and the loader of a checkpoint counted every row. The existing property test
reloaded at most 20 uploads of five sites, and never hit the case.

**Fix.** `RoundReceipts._index_rows` alone derives the indexes, for commits and checkpoints. No count is
stored: the limit walks the site's rows.

| Count below feature level 4 | Verdict |
|---|---|
| Every row | A replay of a 0.3.0 log would drop an acknowledged upload |
| **Only rows that were the site's highest** | Chosen. It is never above the other count, so it keeps whatever any node of 0.3.0 acknowledged |

From level 4 on, every row counts. An upgraded node applies that count before it submits an upload at
any level, so it adds no entry on which the remaining nodes of 0.3.0 would disagree. A round that a node
of 0.3.0 has already sealed without the upload stays as it is.

**Cost.** A million receipts load in 1.0, 1.5 and 1.6 s instead of 1.4, 1.2 and 1.4 s, and commit in
2.5, 3.1 and 3.2 s instead of 2.7, 1.9 and 2.7 s (alternating runs on a busy machine).

**Test.** `tests/unit/control/state/test_checkpoint_equivalence.py` loads a checkpoint after every prefix of
seeded random logs, with limits of 1 to 5, and compares all later outcomes and the final state.
