# Counts far below the labels had narrow intervals

**Found** while fixing [a shift of low counts](bug-high-labels-shift-low-counts.md). With labels of 4 to 6
people and no blend, the interval of an empty room excluded 0 with the status `ok`, as in 0.3.0.

**Cause.** Classes below the lowest known count are extrapolated along a saturating curve, and the interval
omitted the error of that shape.

**Fix.** The deviation of each such class includes the difference, in people, between a linear and a saturating
extrapolation. Nothing changes if the labels or the blend have class 0.

| Generator | Random sites | MAE, before and after | Rows with the status `ok` outside their interval |
|---|---|---|---|
| Mixed labels, curves and gains | 720 | 0.414 | 4.2% to 3.5% |
| Ranges of labelled counts | 300 | 0.012 | 0.6% to 0.1% |
| Attenuation, drift and gains | 300 | 0.256 | 2.2%, unchanged |

At no site did the MAE or that share rise by over 0.2.

**Cost.** Intervals below the lowest known count are wider, also where the curve does saturate.

**Test.** `test_interval_of_an_empty_room_includes_zero_with_only_high_labels`.
