# With only labels from 15 people, an empty room's interval excluded 0

**Found by** an independent test of the fix for extrapolated intervals. With labels 15, 17 and 20, every
empty row had the status `ok` and an interval of about 1 to 15.

**Cause.** A calibrated site dropped the probability below 0 and normalized the rest, so a very wide error
left class 0 under 10%.

**Fix.** For the classes below the lowest count of the labels and the blend, the lower bound assigns that
probability to the count 0. On 344 generated sites, no count, upper bound or status changed, and no lower bound
rose. Sites with class 0 were unchanged. At the others, the share of empty rows whose interval excludes 0 fell
from 16.9% to 9.9%.

**Cost.** Those sites' lower bounds fell by 0.09 people on average.

## Three adjacent labels

With only the labels 18, 19 and 20, the empty room still counted 12, with a lower bound of 8 to 10.

**Cause.** Three adjacent means cannot tell the calibration's trend kernels from its short-range ones. The
extrapolated curve therefore turns back toward the labels' mean, and class 12 is its nearest point to the empty room.

**Fix,** of the interval only. Until a site has found its empty room, a count below the lowest known one has the
lower bound 0, as a count above the highest has the capacity as its upper bound. No count, upper bound or status
changes, and nothing changes if the labels or the blend have class 0.

These figures are of 651 generated sites without class 0 or a blend. Each row after the first includes the
[fix for undetected empty rooms](bug-undetected-empty-room-counts-as-crowd.md). A miss is an empty row with
the status `ok` and an interval that excludes 0. Coverage and width are those of occupied rows.

| Lower bound | Misses | Sites with mostly misses | Coverage | Width | Labels 18 to 20 |
|---|---|---|---|---|---|
| Before | 2.4% | 11 | 0.861 | 7.21 | Missed |
| Only that other fix | 1.7% | 8 | 0.862 | 7.25 | Missed |
| With the extrapolated mean's standard error, divided by the step at the lowest known count | 1.5% | 7 | 0.871 | 7.35 | Missed |
| The same, divided by the step at each class | 1.1% | 5 | 0.872 | 7.39 | Covered |
| **0 below the lowest known count** | 0.6% | 3 | 0.872 | 7.65 | Covered |

The slope's standard error was a wrong guess: it is about 3 people at class 12, and the error is 12.

**Cost.** Where the signal is linear and the labels cover only high counts, the width rose from 4.3 to 6.0 people.

**Open.** The count stays wrong. Replacing the means below the lowest label with the labels' least-squares line gave
0 in this case and in both undetected empty rooms. It was not kept, because it harms sites whose signal saturates:

| Sites | MAE of empty rows, before / after | Of occupied rows |
|---|---|---|
| 27 with a linear signal | 1.44 / 0.01 | 1.02 / 0.23 |
| 246 of `motion` with `mostly_empty` | 0.32 / 0.16 | 2.24 / 2.18 |
| 10 of `motion` with `deployment` | 0.19 / 1.42 | 2.51 / 2.43 |
| 34 with a saturating signal | 0.37 / 4.61 | 2.48 / 3.54 |

A line in `compute_class_positions`, which saturates, counted this case as 6. It was measured on only four sites.

**Tests.** `test_interval_of_an_empty_room_includes_zero_with_labels_of_a_full_room`.
`test_empty_room_is_not_counted_as_a_crowd_with_adjacent_high_labels` is expected to fail.

## The accuracy tables

Neither fix changes a figure of docs/accuracy.md. All 18 short-run cases were measured again, with the same MAE, coverage
and width. The whole days were not counted again. In 380 of their 720 fleets with occupied rows, the scored site
labelled class 0, and in the other 340 its fitted `min_known_count` was 0.

**Later.** [ok-status](../ok-status.md#the-nine-bugs) closes what was open here, and replaced the tests that were expected to fail.
