# A change of `--time-zone` moved labels to other rows, or retired the rows

**Found by** an independent review of labels, with real agents.

| Case | Cause | Fix |
|---|---|---|
| A sensor in Paris was set to UTC, and its agent got `--time-zone UTC`. The next import gave each sample the label of the next hour | The recorded rows were converted as if they had been in UTC | An import saves its `--row-time-zone`. If the agent's zone differs, the rows are retired, as in 0.4.0 |
| A sensor started to print offsets, and no label matched its earlier rows | Their zone was unknown | They are converted by the saved zone |
| After removing `--time-zone`, no label matched the earlier rows | The zone was not saved | The agent saves it. The rows are converted if the first new row, read in that zone, is within 5 minutes of the device's clock. A recording must instead continue the recorded rows, or start them again |

Converting after every removal would have repeated the first bug, because a sensor's new zone is a likely reason to
remove the option. If no import of this version has stated a zone, an added `--time-zone` is trusted.

**Tests.** `test_a_change_of_the_zone_option_moves_no_label_to_other_rows` and
`test_statements_keep_their_order_in_the_clock_times_of_a_repeated_hour`.
