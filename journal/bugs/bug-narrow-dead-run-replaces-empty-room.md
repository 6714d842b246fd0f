# One run of a dead sensor replaced up to seven samples of the empty room

**Found by** an independent reading of the code. With 4 integer features, 6 valid samples of class 0 and then 100 rows of
zeros, the mean absolute error was 1.5 (1.0 in 0.3.0), and the zeros entered the prototype.

**Cause.** A run of rows with under 6 features gives 30 samples, not 3, and each counted toward
[the majority of flat samples](bug-dead-rule-drops-empty-room.md).

**Fix.** Consecutive flat samples count as at most 3, at any width.

**Cost.** A narrow sensor whose empty room does read all zeros now tolerates only as many wrong labels as a wide one.
Beyond that it reports `stuck`, which is better than wrong counts and a wrong prototype.

**Test.** `test_one_run_of_narrow_zeros_does_not_replace_the_empty_room` in `tests/unit/site/samples/test_sample_identity.py`.
