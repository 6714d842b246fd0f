# An unchanged timetable of 0.3.1 overwrote a newer correction

**Found by** an independent review of labels, with real agents of 0.3.1 and of this version.

A timetable that 0.3.1 had imported reached beyond its rows. After the upgrade, staff corrected one of the later hours,
and the next import of the unchanged timetable overwrote that.

**Cause.** 0.3.1 stored only the hours with rows. The migration reserved a rank for the rest only in states of 0.4.0.

**Fix.** Each source of 0.3.1 reserves a rank from the end of the last stored label to the end of its latest import.

**Test.** `test_released_line_keeps_its_rank_for_the_rows_after_its_import`.
