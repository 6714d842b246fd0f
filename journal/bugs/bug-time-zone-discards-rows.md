# Passing `--time-zone` to the agent discarded its recorded rows

**Found by** an independent test of sites. A wrong label could no longer be corrected.

**Cause.** A change between times with and without an offset retired the rows and the table.

**Fix.** The zone converts the times of the rows, statements, samples and requests. Without a zone, as when the option
is removed, the rows are still retired, now with a warning. The samples stay.

**Test.** `test_rows_without_an_offset_stay_correctable_once_the_agent_gets_their_zone` in
`tests/unit/site/test_labels.py`.
