# An old recording overwrote the rows of the last 7 days

**Found by** an independent test of the SDK. After the agent had counted a file from two weeks
earlier, none of that day's 600 rows matched a label.

**Cause.** A slot serves the same time of every week, and the last write won.

**Fix.** The row of the last 7 days wins, or else the later one. A row of the next week always wins,
so that a device with a slow clock keeps recording.

**Tests.** `test_rows_of_another_week_displace_no_recent_row` in
`tests/unit/site/state/test_row_history.py`.
