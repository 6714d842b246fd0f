# The hour that repeats as daylight saving time ends labelled the wrong rows

**Found by** an independent test of the agent: 15 samples with 9 people got the next hour's label, 1.

**Cause.** A local time always meant its first occurrence.

**Fix.** The order of the file decides. If the earliest and the latest choice that sort it differ, or
none does, the file is refused with the line. Refusing every such file would have failed a daily import
at each site once a year. A time that the clocks skip in spring is refused too.

`--row-time-zone` had the reverse mistake: the sensor's rows of both hours have the same times. Those
rows now get a label only from a period that covers both hours, and the command says so.

**Tests.** `test_order_of_rows_resolves_the_repeated_hour` and
`test_hour_that_the_sensor_repeats_gets_no_label` in `tests/unit/site/agent/test_times.py`.
