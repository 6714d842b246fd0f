# Flash writes of a site

## Problem

The agent wrote 120 to 360 MB a day, by an earlier measurement. The target is 30 MB, including 4.6 MB
of [recorded rows](late-labels.md). Every save held the whole state, in two copies, and most of what
changed can be learned again.

## Changes

They were measured only together. The gains are computed from record sizes at 256 features, for both
copies and before compaction.

| Change | MB a day |
|---|---|
| Unlabelled rows and earlier blends only at checkpoints: after 30 minutes, 6 hours, then daily, and at exit | Over 60 |
| The stored blend is the compact one, and its fleet deviations have a record of their own | 5 |
| One record for each prototype of the last upload | Up to 6 |
| A receipt is saved with the next blend | 1.2 |
| Compaction at 4 times the live size, not 3 | A ninth of the log's writes |

The last blend is still synced in every round, so that versions never go backward, and is applied
again after a crash. An empty blend forces a checkpoint, because it could restore nothing.

## Results

`python benchmarks/agent.py --sections day`, one run of 144 rounds, in MB:

| Features | No labels | 3 a round | Hourly door counter | 60 a round |
|---|---|---|---|---|
| 256 | 13.0 | 21.4 | 26.1 | 35.1 |
| 512 | 27.0 | 34.8 | | |

Two cases miss the target. With 60 labelled rows a round, two raw copies of the labels are 18 MB. One
copy would meet it, but labels cannot be replaced. At 512 features a compaction writes about 13 MB,
so a single day's figure depends on whether it holds one.

The benchmark's first version was wrong. Its sites were taken for moved ones, stopped publishing and
got empty blends, and equal runs gave 11 to 20 MB. It now counts the full blends.

## Compaction without garbage

Counting the written bytes by record showed a rewrite of 6 MB (11 MB at 512 features) of logs that had
little garbage: the limit came from the live size at the last rewrite, and the state had grown since.
It is now computed again first. An empty blend also no longer writes the unlabelled rows. Both
changes were measured together, in one run:

| Features | No labels | 3 a round | Hourly door counter | 60 a round |
|---|---|---|---|---|
| 256 | 13.1 | 15.8 | 20.4 | 28.7 |
| 512 | 17.5 | 21.7 | | |

This postpones a compaction, and does not avoid it. By calculation, the long-run mean with 60 labelled
rows a round is still about 35 MB, and at most 28 MB in the other cases. A run with only the first
change, on an overloaded machine, got full blends in 107 to 135 rounds and wrote 14 to 38 MB.

## A failed medium

Any read error now marks a copy as damaged, except those that say nothing about the file, such as
`EACCES`. A failed append replaces the file. If that fails too, saves succeed with the other copy, and
the repair is tried once an hour, because each attempt writes the whole state.

## Rows that a power loss drops

Recorded rows are synced every 30 s. Each sync writes at least one page of 4 KiB, so a loss of at most `w` seconds costs `354 / w` MB a day.
The whole budget of 30 MB would buy `w = 12`. These are the writes of `rows.bin` alone, in MB a day, scaled from 20 minutes of one row a second:

| Features | One row is kept every | Sync every 30 s | Every 10 s | After each kept row |
|---|---|---|---|---|
| 16 | 2 s | 16 | 39 | 180 |
| 64 | 6 s | 16 | 40 | 63 |
| 256 | 20 s | 17 | 23 | 23 |
| 512 | 39 s | 14 | 14 | 14 |

With 512 features, each row is already synced within a second. With 256, doing so would raise a day with a door counter from 27 to 33 MB. Two designs were not built. Keeping
only one row in 30 s would lose the same rows without any power loss. Sending rows to the cluster is excluded, because raw rows stay at the site. So `power_loss_drops_recent_rows` stays an
expected failure.
