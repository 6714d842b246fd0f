# In a file, rows from before a clock step got the later rows' labels

**Found by** an independent test of input. An empty room was learned as 8 people.

**Cause.** Only live rows could show that a clock was set back. Of two rows of a file with one time, the first was kept.

**Fix.** A recording passes a period again if its rows return to it, and ascend at their usual rate. Two different rows
with exactly one time are ambiguous too, also across a restart. Shuffled batches and blocks in another order are no
second pass.

**Limit.** Across a restart, only equal times show a second pass of a recording.

**Test.** `test_period_that_a_recording_passes_twice_is_ambiguous` and the test after it, in
`tests/unit/site/state/test_row_history.py`.
