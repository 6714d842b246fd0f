# Timetables and overlapping door exports gave wrong labels without a message

**Found by** an independent test of the agent.

| Input | Cause | Now |
|---|---|---|
| `12:00`, then `1:00` | The lines were sorted, so the afternoon labelled the night | Refused if no hour of the file is above 12 |
| `PM` in a column of its own, or only after a period's end | Each cell was read by itself | Refused |
| Events that two exports both have | Only intervals were checked for repeats | Refused if the lines have identifiers |
| An interval exported while open, and again complete | Only equal lines counted as repeats | Refused, unless every interval has equally many lines |
| Only one of two running totals restarts | Both were taken to restart | Nothing is labelled until the reset |

A file that has only afternoon hours without `PM` cannot be told from one of the night.

**Tests.** The last three of `tests/unit/site/agent/test_label_file.py`.
