# A stuck sensor with under four features was `ok`

**Found by** an independent test of a site. Three features of four decimals repeated 1,024 times, and stayed `ok`.

**Cause.** A coarse sensor may repeat a row, so the check was off for under four features, whatever their digits.

**Fix.** It is on if the samples are distinct and resolve 500 levels. Distinct samples alone were a wrong guess: equal rows without
times are one sample, so an integer sensor looked precise, and a fifth of its healthy rows became `stuck`. A coarse sensor keeps its count,
but [loses `ok`](../signal-check.md) after a run that its samples make improbable.

**Tests.** `test_narrow_sensor_is_stuck_if_its_samples_never_repeat` and `test_coarse_sensor_may_repeat_rows_as_its_samples_do`.
