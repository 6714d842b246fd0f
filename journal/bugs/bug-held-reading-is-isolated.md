# The difference of two uploads gave a reading that the sensor held

**Found by** an independent test of [rounded means](bug-repeats-evict-prototype.md). After 30 ordinary samples
and 30 rows of one reading, two uploads gave that row exactly at 30 of 40 sites.

**Cause.** The reading had 30 times the weight in the mean, but not in the standard error that sets the step.

**Undone attempt.** The standard error is that of the weighted mean: the deviation times the norm of the readings' shares.
The step, divided by any reading's share, is thus at least two deviations. None of 40 readings is recovered.

With readings of 1 to 10 rows, 2 to 8 features and 15 or 60 samples, the RMS error of a prototype grew
by at most 0.04 deviations (12 seeds each). If one reading is half of a class, the step is one to two deviations.

**Fix.** Rounded means were removed, so repeats change no prototype. The bound above holds for one upload only. With an upload
after every third row of the run, a plain average of the differences still gave 7 of 100 readings, and a block's mean 3.

**Test.** `test_held_reading_changes_no_prototype` in `tests/unit/site/samples/test_sample_identity.py`.
