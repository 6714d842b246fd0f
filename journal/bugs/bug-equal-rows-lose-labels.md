# Equal rows at different times were one sample

**Found by** an independent test of the clients. With a few integer features, such as RSSI, rows
repeat by chance. The later row's label replaced the earlier one's, and 1,800 labelled rows gave 514
samples.

**Cause.** A sample was identified by its feature values alone.

**Fix.** The time is part of the identity of a coarse row: up to 32 integers, 8 values with one
decimal, 3 with two or 2 with three. For all rows, that would let a recording with shifted times
enter new blocks, against [the privacy rule](../reset-blocks.md). Equal rows without a time stay one
sample, because a repeated file looks the same.

**Tests.** `test_equal_coarse_rows_at_other_times_are_other_samples` in
`tests/unit/site/samples/test_samples.py`.
