# Live batches with the newest row first got no labels

**Found by** an independent comparison with 0.3.0. A label matched none of 20 recorded rows.

**Cause.** Any live row that was 5 s older than the previous one counted as
[a clock that was set back](bug-clock-correction-mislabels-rows.md).

**Fix.** An older row starts a second pass only if the device's clock went back too, or once rows ascend
from it. Using only the device's clock was rejected, because a sensor may have its own. A batch that steps
back more than once is sorted. After a late batch, the rows that overtook it are not passed again,
except within 5 s of it.

**Limit.** Shuffled live rows that arrive one by one, and a batch of two ascending runs over the same time,
have the times of a sensor whose clock was set back. They get no labels.

**Tests.** `test_order_of_a_live_batch_makes_no_row_ambiguous` and
`test_rows_are_ambiguous_if_only_the_sensor_clock_is_set_back` in `tests/unit/site/state/test_row_history.py`.
