# With only high labels, an empty room counts as a crowd

**Found by** a bisection of the accuracy table. Without sharing, the MAE of `motion` with `mostly_empty` was
0.65 in 0.3.0, 0.30 at `7aef3e8` and 0.49 at `745ea85`. It is not seed noise: the same 400 sites are scored.
The median site has 0.14, and 22 have over 1. Two commits each returned a few sites to about their error in 0.3.0:

| Commit | Sites | Mean count of their empty rows, before / after | Share of the rise |
|---|---|---|---|
| `a5cd346`, [steady people](bug-steady-people-become-empty-room.md) | 4, with no label below 9 | 0 / 2 to 17 | 0.09 |
| `ace2786`, [one labelled count](bug-only-labelled-count-becomes-class-0.md) | 10, with one labelled count | 0 to 1.2 / 2 to 7 | 0.11 |

The second group never has the status `ok`. At `745ea85`, five of the 400 sites have the status `ok` and an interval that
excludes 0 on most of their empty rows. At worst, such a room counts as 17 people.

**Cause.** `find_empty_room` does not detect these rooms, and their rows are nearer to an occupied class than
to the extrapolated class 0. So `_is_low_anchor_empty` is false, and the rows are taken for steady people.
In the two sites of the test, the extrapolated curve is also nearly flat below the labels.

The interval excluded 0 although these counts had deviations of 6 and 28 people. For a labelled class of a
calibrated site, the lower bound dropped the probability below 0.

**Fix,** of the interval only. A site that lacks class 0 and has not found its empty room assigns that probability to
the count 0 in every class, as an uncalibrated site does. Counting in order, the sites with the status `ok` and an
interval that excludes 0 on most empty rows fell from 4 of the 400 to 1, which counts them as 3.5 people on average.
No count changes.

**Cost.** The mean width of those 400 sites' occupied rows rose from 6.68 to 6.71 people.

**Tried.** If `_is_low_anchor_empty` is always true, three of four such sites count 0. That undoes `a5cd346`,
before which 39 of 40 sites counted two steady people as 0. A [linear extrapolation](bug-high-labels-interval-excludes-zero.md#three-adjacent-labels)
counts both sites of the test as 0, but harms others.

**Tests.** `test_interval_of_an_undetected_empty_room_includes_zero`.
`test_empty_room_is_not_counted_as_a_crowd_with_only_high_labels` is expected to fail.

**Later.** [ok-status](../ok-status.md#the-nine-bugs) closes what was open here, and replaced the tests that were expected to fail.
