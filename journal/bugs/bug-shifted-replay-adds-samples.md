# Coarse rows are learned twice if their times change

**Found by** independent tests of the site. A recording was read again in another time zone. A file with
`date,timestamp` gave 545 samples for 300 rows after an upgrade, because 0.3.0 had read only its dates.

**Cause.** The time is part of [a coarse row's identity](../sample-identity.md).

**Partial fix.** A sample of 0.3.0 with only a date matches an equal row within 36 hours. Other copies
are learned, but [never published](bug-equal-rows-reveal-single-samples.md).

**Failed attempt.** Sixteen rows that repeated an earlier sequence, with at least 6 distinct values, were
taken for a replay. That [lost 3% to 48% of ordinary samples](bug-false-replay-relabels-samples.md), and
was undone. A room that fills alike on two days gives the same bytes as a replay.

**Test.** `test_coarse_recording_that_is_read_again_in_another_time_zone_adds_no_sample` in
`tests/unit/site/samples/test_sample_identity.py` is expected to fail.
