# Live batches with the newest row first got no labels

**Found by** an independent comparison with 0.3.0. A label matched none of 20 recorded rows.

**Cause.** Any live row that was 5 s older than the previous one counted as
[a clock that was set back](bug-clock-correction-mislabels-rows.md).

**Fix.** An older row starts a second pass only if the device's clock went back too, or once rows ascend
from it. Using only the device's clock was rejected, because a sensor may have its own. A batch that steps
back more than once is sorted. After a late batch, the rows that overtook it are not passed again,
except within 5 s of it.

Rows that arrive within 5 s of the newest one belong to its batch, also one by one, and start no second pass.
A sensor's clock step is therefore missed if the whole second pass arrives in that batch.

**Open.** Rows that arrive over 5 s after a newer one, and ascend, have the times and arrival times of a sensor whose clock
was set back. Those near recorded rows get no labels. Version 0.3.0 labelled them, but after a real step it gave
13 of 15 samples a wrong label, which reaches counts and peers. That is worse than fewer samples, which the import reports.

**Tests.** `test_order_of_a_live_batch_makes_no_row_ambiguous` and
`test_rows_are_ambiguous_if_only_the_sensor_clock_is_set_back` in `tests/unit/site/state/test_row_history.py`.
