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
| Which rows get an interval's balance? | All of them if nobody passed, and else those at its end | See below |
| Are lines with numbers events or totals? | The user says, with `--time-marks` | Any default, since the three readings label different rows. Asking only if the gaps are regular: totals without their empty intervals passed as events |
| What follows a negative balance? | No label until the next reset | Continuing from 0. The counter has missed at least that many people, and perhaps more |
| What precedes it? | Those labels stay | Dropping the day, which is right if the export began in an occupied room, but costs a day for one missed entry |
| Running totals | Refused until `--cumulative`, if both columns almost only rise | Converting them unasked |

An export that begins in an occupied
room has the same bytes as one that begins in an empty room, until its balance turns negative. `--initial-count`
declares it.

### The end of an interval

The first version labelled the last fifth. `python benchmarks/door_intervals.py --seed 7` measures that on simulated doors
that miss nobody; no recorded counter was available. A cell is the labels' mean absolute error, and the samples a day,
among samples whose label or true count is above 0. `60 s` limits the fifth, `1/5n` divides it by the passages, and `none`
labels only intervals without passages. The effect on the counts was not measured.

| Room | Minutes | whole | fifth | 60 s | 1/5n | both | none |
|---|---|---|---|---|---|---|---|
| meeting | 1 | 0.43 (366) | 0.02 (222) | 0.02 (222) | 0.02 (217) | 0.02 (217) | 0.00 (189) |
| meeting | 5 | 1.39 (268) | 0.25 (148) | 0.25 (148) | 0.07 (106) | 0.07 (106) | 0.00 (76) |
| meeting | 15 | 2.26 (184) | 0.69 (165) | 0.15 (107) | 0.09 (98) | 0.06 (93) | 0.00 (75) |
| meeting | 60 | 4.95 (115) | 3.94 (111) | 0.62 (32) | 1.25 (55) | 0.58 (30) | 0.00 (0) |
| office | 1 | 0.07 (556) | 0.00 (537) | 0.00 (537) | 0.00 (537) | 0.00 (537) | 0.00 (533) |
| office | 5 | 0.23 (511) | 0.03 (459) | 0.03 (459) | 0.02 (456) | 0.02 (456) | 0.00 (414) |
| office | 15 | 0.45 (414) | 0.09 (407) | 0.02 (288) | 0.05 (364) | 0.02 (286) | 0.00 (174) |
| office | 60 | 0.91 (191) | 0.31 (183) | 0.03 (81) | 0.08 (165) | 0.03 (81) | 0.00 (15) |
| shop | 1 | 0.40 (1166) | 0.03 (932) | 0.03 (932) | 0.02 (914) | 0.02 (914) | 0.00 (802) |
| shop | 5 | 1.03 (934) | 0.37 (631) | 0.37 (631) | 0.09 (217) | 0.09 (217) | 0.00 (35) |
| shop | 15 | 1.64 (502) | 0.76 (498) | 0.37 (241) | 0.10 (58) | 0.10 (57) | 0.00 (1) |
| shop | 60 | 2.29 (154) | 1.59 (150) | 0.38 (60) | 0.07 (11) | 0.07 (11) | 0.00 (0) |

`both` was chosen, on seed 0 for its two parts. The fifth of an hour is wrong by four people if meetings end five minutes
before the hour. `none` is exact, but gives a shop no labels.

### Wrong labels that an independent test found

Each ended with exit status 0.

| File | Misreading | Now |
|---|---|---|
| `time,direction,count` with the room's count | `count` was the people who passed: 1, 3, 6 for 1, 2, 3 | Only `--amount-column` says that |
| End stamps without the empty intervals | The median gap was three intervals | The most frequent gap. Start stamps keep the median, since a later end is safe |
| Running totals since installation | Their drift was the first occupancy | The first line is a baseline, and unequal totals need `--initial-count` |
| Running totals of two doors, with the advised `--ignore-column` | Each change of door was a restart | Refused |
| Two overlapping exports in one file | Their common intervals counted twice | Refused |
| A room's name in a merged cell | `--where` dropped all but its first line, whose label held on | Refused |
| Totals with an empty column of exits | Nobody left | An empty cell is 0 only for an event |

Hours above 23 count from noon minus 12 hours, as GTFS defines them, so they stay distinct in the night that repeats an hour.

## Intervals that have not ended

A report for today may list the whole day. Since [statements reach later rows](label-statements.md), its zeros
[labelled the rest of the day](bugs/bug-future-intervals-label-later-rows.md).

| Option | Result |
|---|---|
| Label only rows that exist at the import, as 0.4.0 did | Loses a timetable, and a backlog. Still wrong if the import is hours after the export |
| Drop the zeros after the last passage | Loses every lecture in progress, and every closed day |
| **End a door counter's labels at the file's modification time** | Chosen. A time that is over 15 minutes before a passage is wrong, so the import's time or none is used |
| The same for files of counts | A timetable is older than all its lines. So only the import's time counts there, and only for 3 or more adjacent periods with one count, in a file that is newer than its first period |

A report that gets a new modification time hours after its export has the bytes of a room that nobody left. A device whose
clock is behind the passages has no time to compare with. Both keep the wrong labels until the next import of that path. So does a report of counts that is
imported hours after its export.

The first version [lost labels of ordinary files](bugs/bug-ordinary-label-files-lose-labels.md). A timetable that was saved after its first period began, and that ends with
equal periods, still has the bytes of a report. It loses those periods, and up to an hour of the present one if their count is 0.
