# More people than the highest label got a narrow interval

**Found by** the [audit of the site](../site-audit.md). With labels of 0 to 5, over half of the rows of ten
people had the status `ok` and an interval that ended at 5.

**Cause.** The signal saturates, so only 34% to 89% of those rows lie beyond the labelled curve. The
status needs half of the last 64, and only the status extended the interval.

**Fix.** A lower limit for the status would be wrong, because up to half of the rows of five people lie
there too. The rows cannot decide, so the interval of the highest count now reaches the capacity once
more than its tail share, a tenth, of the last rows lie beyond the curve.

**Cost.** Without `capacity`, intervals in full recorded rooms are 1.25 wider with 30 labels, and 0.3 with 100.

**Test.** `test_rows_beyond_the_highest_label_are_marked`.
