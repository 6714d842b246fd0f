# An unchanged line overwrote a newer label

**Found by** an independent test of sites. A timetable was imported at 09:10 for 09:00 to 10:00, and staff corrected
09:20 to 09:40. The next import of the same file undid the correction.

**Cause.** The table had entries only for the rows that were recorded at an import, so the rest of the line counted as
new.

**Fix.** The table holds [statements](../label-statements.md), whatever rows exist. A last line without an end also
keeps its rank when a next line makes it hold longer.

**Test.** `test_unchanged_line_keeps_its_rank_for_later_rows` and the test after it, in
`tests/unit/site/state/test_label_statements.py`.
