# A change of `--time-zone` moved labels to other rows, or retired the rows

**Found by** an independent review of labels, with real agents.

| Case | Cause | Fix |
|---|---|---|
| A sensor in Paris was set to UTC, and its agent got `--time-zone UTC`. The next import gave each sample the label of the next hour | The recorded rows were converted as if they had been in UTC | An import saves its `--row-time-zone`. If the agent's zone differs, the rows are retired, as in 0.4.0 |
| The same, before any import had stated a zone | The added option was trusted | On a pipe, the agent saves how far the rows' times are ahead of its clock, once that has been steady for 3 minutes. If the added zone contradicts it, the rows are retired |
| A sensor started to print offsets, and no label matched its earlier rows | Their zone was unknown | They are converted by the saved zone |
| After removing `--time-zone`, no label matched the earlier rows | The zone was not saved | The agent saves it. The rows are converted if the first new row, read in that zone, is within 5 minutes of the device's clock. A recording must instead continue the recorded rows, or start them again |

Converting after every removal would have repeated the first bug, because a sensor's new zone is a likely reason to
remove the option. If neither an import nor live rows have shown a zone, an added `--time-zone` is trusted (`added_zone_shifts_earlier_rows`):
a recording whose zone advances by an hour equals one with a pause of an hour.

**Tests.** `tests/unit/site/agent/test_zone_change.py`, `test_a_change_of_the_zone_option_moves_no_label_to_other_rows` and
`test_statements_keep_their_order_in_the_clock_times_of_a_repeated_hour`.
