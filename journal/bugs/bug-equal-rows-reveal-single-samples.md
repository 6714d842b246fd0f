# Equal rows in a block revealed a raw row

**Found by** an independent test of the site. A logger wrote each integer reading three times, and the
difference of two uploads was one reading. A block with two rows of zeros revealed its third row too.

**Cause.** [Equal coarse rows at different times](bug-equal-rows-lose-labels.md) had become different
samples.

**Fix.** Only the first sample with a row's values enters a block, so those values are in at most one.
A repeat is learned, and has a reserved label in its digest. A class's repeats and other samples are
evicted by age together, and [repeats can replace a block](bug-stale-prototypes-miscount-peers.md). A narrow row's digest
has 24 bits for its values instead of 20: after a million distinct rows, 6% of new ones look like repeats.

**Failed attempt.** Withholding some blocks with equal rows [still leaked](bug-narrow-pairs-reveal-rows.md),
and [stopped other sites from sharing](bug-held-readings-share-nothing.md). Noise was rejected: its seed
would be a few integers, which an observer can enumerate.

**Cost.** As in 0.3.0, a prototype is a mean of distinct rows, so rare rows weigh too much where classes
overlap. One run each, with 2,000 rounded normal rows of four classes:

| Features, deviation, signal per person | Published samples | In 0.3.0 | Largest prototype error in people, also after 20,000 rows |
|---|---|---|---|
| 1, 1, 3 | 12 | 0 | One class has no prototype |
| 2, 1, 1.5 | 69 | 3 | 0.46, 0.57 |
| 3, 1, 1.5 | 309 | 78 | 0.17, 0.44 |
| 4, 1.5, 3 | 1,521 | 1,437 | 0.01, 0.04 |
| 8, 0.5, 1 | 1,299 | 1,293 | 0.01, 0.02 |

**Test.** `test_values_of_a_row_are_in_at_most_one_published_block` in
`tests/unit/site/samples/test_sample_identity.py`.
