# An invalid row, a note or a comment was taken for a header, and stopped all counting

**Found by** an independent test of the agent, as `invalid_row_taken_for_header`,
`comment_switches_delimiter` and `padded_note`. All were regressions of
[the handling of later headers](bug-torn-line-stops-counting.md), and affected `evaluate` too.

| Line | Counts of 480 |
|---|---|
| A row with missing values, if the features are named `0,1,2,...` | 0 or 12 |
| `# time, label, rssi, ...` in a file with semicolons or tabs | 0 |
| `rssi,antenna replaced,,,,` | 12 |

**Cause.** One cell that equalled a feature's name made a line a candidate, even a number. Empty cells
counted as names, and a delimiter was adopted although no row had it.

**Fix.** In `site/agent/headers.py`:

- A later header names the label column, or most of the current columns. Numbers alone are no evidence.
- A line that leaves a feature's column unnamed invalidates nothing. If it is a real padded header, its
  rows lack that feature and are invalid anyway.
- A line with another delimiter is no header if the next row keeps the current one.
- A comment with another delimiter or width needs a row that confirms it. Text before or after its
  list of columns makes it a plain comment.

The property test also found the opposite mistake: rows were read by the old indices under a header
with new numeric names, under `12label,x,y`, and under a second `savetxt` header with other features.
They are now skipped.

| Failures, with 4 seeds for each of 36 layouts | 0.3.0 | Before | After |
|---|---|---|---|
| An inserted line changed another row, of 19,152 | 557 | 6,492 | 0 |
| Rows under other features were read, of 1,120 | 688 | 700 | 0 |

**Limits.** These lines are ambiguous, and are read as in 0.3.0. A line of the header's width and
delimiter that names the label column and each feature's column is a header, and so is a comment that
only lists all columns in another order. A header that renames the label column is not noticed if it
keeps at most half of the names, or only numeric ones. Unlike in 0.3.0, a line that keeps more is a
header, and a first column `10` in place of `0` is read as a torn `1` and `0`. A header with other
features that continues a torn comment is not noticed, in any version.

**Cost.** None for valid rows. Fewer lines wait for the next row of a pipe.

**Tests.** `tests/unit/site/agent/test_random_lines.py`, and the last five of `test_headers.py`.
