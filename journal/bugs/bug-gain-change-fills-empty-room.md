# After a change of gain, the interval of an empty room excluded 0

**Found by** an independent test of counting. Each person lowered every feature by about 1 dB. After the gain
fell by 3 dB, an empty room counted 2 to 3, and 99% to 100% of the intervals missed with the status `ok`.
Version 0.3.0 counted 0 to 1, and none missed.

**Cause.** If the labels [barely tell gain from people](bug-gain-change-counts-as-people.md), the metric
assumes a nearly constant gain. The interval assumed it too.

**Fix.** Such a site also adapts without that assumption, and extends its interval to that fit's bounds.
Now 2% to 23% miss, and no count changes. Counting 1,500 rows took 0.42 to 0.50 s of CPU time at such a
site, against 0.33 to 0.37 s, in three alternating runs.

**Open.** The count itself stays wrong, and the interval follows only at the next adaptation. These attempts
changed the count. The last column has the test cases with a constant gain that then failed.

| Attempt | MAE with 64 and 256 features | With a constant gain |
|---|---|---|
| **None** | 2.0 and 2.8 | 0 |
| No limit of the gain's error, as in 0.3.0 | 0.02 and 1.0 | 16, with an MAE up to 0.95 |
| A limit only if the labels show no difference from a gain | 0.02 and 1.0 | 2, with 0.41 and 0.59 |
| The measured change of gain is not shrunk | 3.0 and 1.2 | 5, with 0.2 |

The limit stays, since a constant gain is the more ordinary use. With the second attempt, any small difference
would pass once a site has enough labels, so more labels would raise its error.

A fifth attempt lifted the limit when the latest runs had another count without the gain's directions, by four
standard errors. On 300 random sites, the MAE went from 0.256 to 0.259, at one from 0.14 to 3.02, and the rows
with the status `ok` outside their interval from 2.2% to 3.6%. In two test cases, nearly all intervals missed.
Also refitting the unadapted classifier corrected those two, but a case with a constant gain then had an MAE of
0.22, against its limit of 0.1.

A sixth attempt kept the limit, and shifted the labelled means by an estimated gain. It did so if a change of gain
explained the last two runs better than drift of unknown size, by the odds of `_find_nearest_count` with the
curve's uncertainty. The MAE of `gain_change_counts_as_people` fell from 3.00 to 0.19. On 89 random sites:

| Rows after the labels | MAE, before / after | Status `ok` outside the interval | Largest rise of a site's MAE |
|---|---|---|---|
| Unchanged | 0.01 / 0.01 | 0% / 0% | 0 |
| With a random offset | 0.02 / 0.03 | 0% / 0.2% | 0.11 |
| With another gain | 1.64 / 0.40 | 13% / 6% | 0 |
| With another gain for 150 of 800 rows | 0.33 / 0.25 | 6% / 6% | 0.24 |
| With a constant gain, but people change the features more evenly | 0.55 / 1.34 | 11% / 32% | 2.78 |

It was not kept, because no rule can get both the third and the last row right. Let one person add `m + d`, where
`m` is the same in all features and `d` is the rest. Then `c` people after a gain of `k m` add `(c + k) m + c d`.
So do `c + k` people at a constant gain, on a day when `d` is scaled by `c / (c + k)`. While the count is steady, the
rows have the same distribution, so only a prior decides, and here `d` is 5% to 20% of `m`.

**Tried for the interval.** Three ways of adding the fits' disagreement as a variance each left a site at
which all intervals missed. The error has one sign, and a symmetric kernel hardly reaches the end of the range.

**Test.** `test_interval_covers_a_change_of_gain_that_looks_like_people`.
