# Labels as door counters export them

## Problem

`site label` took every file for `time,label`. Two buses in one file taught one bus the other's counts. Its own
advice, `--label-column count`, turned each passage into an occupancy of 1, and `--time-column end_time` applied
every label one interval late. All of these ended with exit status 0.

## Other columns

| Option | Result |
|---|---|
| A longer list of names that tell rooms apart | Misses `Raum` and the next vendor's name |
| Refuse every unknown column | Refuses a constant `site`, which is harmless |
| **An unknown column must keep one value** | Chosen. A time, a duration or a direction is refused even then. The price: a column such as `temperature` needs `--ignore-column` |

## Entries and exits

| Question | Chosen | Rejected |
|---|---|---|
| Which rows get an interval's balance? | All of them if nobody passed, and else those of its last fifth | The whole interval: a class that enters at 09:14 would label 14 empty minutes as 20. Only quiet intervals: a busy shop has none |
| Are regular lines events or totals? | The user says, with `--time-marks` | Any default, since the three readings label different rows |
| What follows a negative balance? | No label until the next reset | Continuing from 0. The counter has missed at least that many people, and perhaps more |
| What precedes it? | Those labels stay | Dropping the day, which is right if the export began in an occupied room, but costs a day for one missed entry |
| Running totals | Refused until `--cumulative`, if both columns almost only rise | Converting them unasked |

The fifth is a judgement: no recorded door counter was available to measure it. An export that begins in an occupied
room has the same bytes as one that begins in an empty room, until its balance turns negative. `--initial-count`
declares it.

Hours above 23 count from noon minus 12 hours, as GTFS defines them, so they stay distinct in the night that repeats an hour.
