# `09:00-10:00` was read as 09:00 in Hawaii

**Found by** an independent test of the clients. The labels went to the rows of 19:00 UTC.

**Cause.** A range has the syntax of a time with a negative offset.

**Fix.** Without seconds and without ISO 8601's `T`, a time may be a range of up to 16 hours. With `T`,
it may be one if it starts where the previous range would end. A label file is refused unless each
offset is confirmed: it is that of `--time-zone` or of the device, a line with it cannot be a range, two
lines would overlap as ranges, or the file has an end column. A sensor's rows cannot wait for later
ones, so there a range through the night counts only up to 3 hours. Offsets with seconds or below -12:00
are refused.

The first fix judged each line alone. It read `22:00-06:00` as an offset, and refused a New York file
that started before 05:00.

**Test.** `tests/unit/site/agent/test_times.py`.
