# The site stores what a label states

## Problem

The [table of 0.4.0](sample-keys.md#imported-labels) stored what an import had changed for the rows recorded so far,
and only those rows could become samples. Independent tests found the consequences one by one:
[a repeat that counted as new](bugs/bug-unchanged-line-overwrites-newer-label.md),
[a label that never gave a sample](bugs/bug-correction-leaves-label-unlearned.md),
[labels lost on a full disk](bugs/bug-full-disk-drops-labels-of-new-rows.md), and
[a restored device that could correct nothing](bugs/bug-restored-device-cannot-correct-labels.md).

## Design

A statement has a source, a period, a count and a rank. A source's periods are disjoint. An import is a function of the
table and its lines, and reads no row. `derive_samples` is a pure function of the table, the rows of whole hours and
the earlier samples. It runs for an import, for the merge after a late mount, and for rows that arrive after their label.

| Question | Choice | Rejected, and not built |
|---|---|---|
| What is stored | Each source's present statements, in one record for each hour. An import rewrites the hours that it changes | Every import: a rolling export repeats a week of lines each time. Appended differences: they need a compaction that knows which still matter |
| Do earlier samples matter | Learned rows go first within the hourly limit | A function of statements and rows alone: each import would swap samples, and so break their blocks |
| When later rows get their label | Once their hour has had no new row for 5 minutes, at a checkpoint, and at a start | At once: the hour's 15 samples would be its first seconds |
| A file that matches no row | The command fails and stores nothing. `add_labels` stores it | Storing it: a wrong zone would label the next hours, although the command failed |
| A sample without its row | It stands in for the row for 7 days, if the table explains its label | Every sample: an old line whose statement has expired would count as new, and undo a correction |
| A sample that the table does not explain | Its label becomes a statement without a source, as one from `add_samples` does | Relabelling it: any gap in a migration would lose a label |

A statement is kept for the last 7 days of rows, for every hour that still has a row, and for the future.

## Upgrade

Releases 0.1.0 and 0.2.0 had only samples. The records of 0.3.0, 0.3.1 and 0.4.0 become statements when a state opens,
and no sample changes. 0.4.0 did not store the part of an import beyond its rows. That part reserves the import's rank,
so that the next repeat is not new. The first version reserved everything after the source's last entry, and a random
sequence found a blank last line whose later label then lost against another source. The reservation now starts after
the last row that any earlier import had reached. If none had reached the blank line, that case remains, and the import
names `--replace`.

## Check

`tests/unit/site/state/test_label_statements.py` has a reference model of 30 lines. It compares the samples after each
of 60 random events: rows, late rows, files, repeats, corrections, pipes, answers, `--now` and its undo, restarts, full
disks, late mounts, and a backup with a restore. CI runs 10 seeds, and 150 passed with `LABEL_SEED_COUNT`. Its rows are
too sparse for the hourly limit, which the earlier model in `test_label_import.py` covers. That one passes unchanged, also
across an upgrade from 0.3.1 and 0.4.0.

## Cost

CPU seconds and peak memory of the cases of `benchmarks/samples.py`. The machine was so busy that alternating runs
varied by a fifth, so each of three pairs ran at once on one core.

| A million | 0.4.0 | Now |
|---|---|---|
| Samples of 64 floats | 23.5 to 24.1 s, 90 MB | 23.4 to 24.0 s, 86 MB |
| Samples of 8 integers | 32.4 to 32.5 s, 90 MB | 31.1 to 31.4 s, 85 MB |
| Rows of 8 integers, then labels | 23.3 s, 342 MB | 22.4 to 22.5 s, 276 MB |
| Rows of 256 floats, then labels | 6.4 to 6.8 s, 302 MB | 5.9 to 6.2 s, 258 MB |
| The same, with another count in each label | 7.4 to 7.5 s, 302 MB | 7.1 to 7.2 s, 287 MB |

The last case stores a million statements of 23 bytes, where 0.4.0 stored 30,240 entries. It first took 342 MB. Sharing
the bounds of adjacent periods, and listing each only once, gave 303 MB. Freeing the import's arrays earlier gave the rest.
A running site also saves once an hour, for [the expiry of rows](bugs/bug-rows-outlive-retention-after-kill.md).

## What stays open

Each has a strict expected failure.

| Case | Why |
|---|---|
| A power loss drops up to 30 s of rows | Only a sync within each call would close it. Counting would then wait for a stalled disk, and a row each second would rewrite 350 MB of 4 kB pages a day. No confirmed label depends on it, because an import syncs the rows first |
| Coarse rows that return with other times, the first edit of a line of 0.3.0, and late rows between recorded ones | [Two histories give the same input](sample-keys.md#what-no-rule-can-decide). Statements change none of these |
