# Following a refusal's advice gave wrong labels, or another refusal

**Found by** independent tests of inputs and of the agent.

| Input | Cause | Fix |
|---|---|---|
| A pair of columns for each door | A repeated `--in-column` replaced the first, and the advice dropped a door | The two options add their columns. Every option with one value refuses two different ones |
| Interval totals that happen to rise | Only `--cumulative` was offered | `--no-cumulative` |
| Raw CSI without `--csi` | The advised conversion has no label column | The advice for `site run` is only `--csi` |
| `9:00 p.m.`, `GMT+9` or a range after an ambiguous date | The advised format kept unknown text as a literal | A format is advised only if it reads the whole time. `GMT+9` is not UTC, and `%p` needs `%I` |

**Tests.** `test_the_columns_of_all_doors_count`, `test_rising_totals_of_intervals_can_be_declared`,
`test_an_option_that_would_be_ignored_is_refused` and `test_no_format_is_advised_that_ignores_a_part_of_the_time`.
