# A column `Date Created` replaced `Date`

**Found by** an independent comparison with 0.3.0. With `Date Created,Date,Time,Label`, 495 of 555 samples
got the labels of another day.

**Cause.** The first column with a date's name was the date.

**Fix.** The name `date` has priority, as `time` has.

**Test.** `test_spellings_of_one_time` in `tests/unit/site/agent/test_times.py`.
