# A device that booted in 1970 published a new mean after every boot

**Found by** an independent test of the SDK. It published four unlabelled means in one day, instead
of one.

**Cause.** The time of the last mean was lowered to the wrong clock, so its correction looked like
decades.

**Fix.** A clock that is earlier than the last mean, or over a year later, gets a start time of its
own, and a new mean is due once either clock has advanced by a day. Never lowering the time would
freeze the mean after one boot with a fast clock.

**Tests.** `test_device_that_boots_in_1970_publishes_one_mean_a_day` and
`test_mean_changes_daily_after_one_that_had_a_wrong_time` in
`tests/unit/site/samples/test_upload_privacy.py`.
