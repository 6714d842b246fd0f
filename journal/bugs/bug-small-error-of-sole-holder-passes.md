# A small error of a sole holder is passed on

**A limit.** It is what remains of [the unchecked sole holder](bug-faulty-sole-holder-is-unchecked.md).

**Symptom.** Forty buses hold the classes 0 to 3. The only holder of class 4 uploads 10 for a feature whose
true value is 11.2, and the others receive it. That error is 0.27 steps of one person.

**Cause.** The screening removes a sole holder's row only beyond about five steps.

**Why no complete fix exists.** Let the value be 8.4, as in class 3. Either it is wrong by 2.8, or that feature
saturates at three people in every bus. No other site holds class 4, so both fleets send the same uploads.
The first must not get the row, and the second needs it to fill the class.

**Tried.** Two checks of a sole holder's row against its own lower classes, scaled for gaps and sample counts.

| A row is removed if | The test | Healthy blends that change in `motion` `standard`, 20 sites |
|---|---|---|
| Its step is over twice the largest earlier one | Fails. An error of 1.4 steps passes, and one of 2 does not | 14 of 640 |
| Its step is over 1.5 times that | Fails | 69 of 640 |
| Its change of slope is over twice the largest earlier one | Passes | 20 of 320 |

The last check did not measurably raise the MAE. Seeds start at 901, and ± is the standard error over fleets.

| Fleets | Change of MAE | Healthy blends that change | Worst site |
|---|---|---|---|
| `motion` `standard`, 20 sites | +0.002 ± 0.001 | 20 of 320 | +0.43 |
| `motion` `six_sites` | +0.002 ± 0.002 | 13 of 180 | +0.23 |
| `motion` `deployment`, 20 sites | -0.015 ± 0.010 | 36 of 640 | +0.64 |
| `latent` and `multipath` `standard`, 20 sites | 0 | 0 of 640 | 0 |
| Wi-CaL, [one labelled link a room](bug-sole-holder-offset-stays.md) | -0.024 ± 0.012 | 58 of 144 | +0.84 |

It was still discarded, because it fixes the test and not the bug. The test's curve is straight and almost
without noise, and recorded curves are neither. With one Wi-CaL link as the only holder of its room's highest
count, and an error added to that row, this many of 192 blends had the class:

| Error in median steps | 0 | 0.3 | 1 | 2 |
|---|---|---|---|---|
| Without the check | 184 | 184 | 184 | 184 |
| With it | 178 | 178 | 178 | 172 |

So up to one step it removes a wrong row no more often than a correct one. It also removes the correct row of
the saturating feature above from all 39 blends that had it.

**Test.** `test_moderately_wrong_class_of_a_sole_holder_affects_no_other_class` asserts what remains.
