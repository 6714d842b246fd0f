# A label without its date or time of day extended the previous one

**Found by** an independent test of the site. With the line `,0905,4` or `2027-01-08,4`, seven rows of 4
people got the label 1.

**Cause.** `0905` was read as 905 Unix seconds, and a date as its midnight. The check for misplaced
times needs 10 lines.

**Fix.** A label file is refused if only some times have a date, or if a date alone is farther from its
adjacent lines than their median interval and the hold time. R writes midnight as a date, which stays
valid in a regular series.

**Test.** `tests/unit/site/agent/test_label_file.py`.
