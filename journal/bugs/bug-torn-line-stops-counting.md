# One torn line before a repeated header stopped all counting

**Found by** an independent test of the SDK and agent. A sensor was killed within a line and restarted,
which gave `1800000060,,13.03,1time,label,...`. All 261 later lines were skipped, 60 labels among them.

**Cause.** The agent adopted the joined line as a header with 15 columns, and refused every shorter one.

**Fix.** A header is aligned with the end of its line, and the rows under it give its number of columns:
one row if that is the expected number, otherwise two. A first cell that ends with a missing name gets
that name. Ignoring the joined line was rejected: if the restarted sensor has reordered its columns,
its rows would be read by the old positions.

The same mistake was in four more places. A row with the remark `label` and one bad value invalidated
the header, a torn line before the first header widened it, and one overlong row made all later rows of a
padded header too short. One number in a file's first row also made a text column a feature. On a
pipe it still does, because a program may wait for each count; `--ignore-column` overrides that.

**Limit.** `ok` followed by a *changed* header that starts with `b` cannot be told from a column `okb`,
and is treated as a renamed column.

**Tests.** `tests/unit/site/agent/test_headers.py` restarts a sensor at every character of a row, with
the same, reordered, wider and narrower headers.
