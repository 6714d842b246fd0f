# Checks for ambiguous input refused what 0.4.0 read correctly

**Found by** an independent review of labels, which ran the same commands with 0.4.0.

| Input | Cause | Fix |
|---|---|---|
| `--state`, `--token-file` or `--ca` in the service's `AGENT_OPTIONS` | The service passes them too, and two values were refused. The agent would exit at every start | `site run` uses the last value of these three, and says so |
| The initials `AM` beside a 24-hour time | Any such cell was taken for a part of the time | Only beside an hour of 1 to 12 |
| A morning's export that lists one door after the other | The second door's `07:00` looked like the afternoon | Each door's lines are compared among themselves |
| `site backup` into an empty file, as from `mktemp` | It was kept as `replaced` | An empty file is replaced |

One input was wrongly accepted: a column `id` made the two lines of an interval that was exported twice look like two
doors, so its passages counted twice. An identifier no longer names a door.

**Tests.** `test_agent_options_override_the_paths_of_the_service`, `test_initials_beside_a_24_hour_time_are_no_half_day`,
`test_doors_that_follow_each_other_have_no_afternoon_hours`, `test_a_backup_replaces_an_empty_file` and
`test_row_numbers_do_not_hide_a_repeated_interval`.
