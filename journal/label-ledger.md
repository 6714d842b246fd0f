# Which source gave which label

## Problem

Version 0.3.0 stored the periods of each source, without their labels or order. Independent tests
found seven ways in which an import then removed right labels or kept wrong ones, such as
[`--replace` over another file's rows](bugs/bug-replace-keeps-wrong-labels.md).

## Options

Only the chosen one was built.

| Option | Why not |
|---|---|
| A source in each sample | It cannot restore the label that a wrong file has overwritten, and only 15 rows of an hour are samples |
| Keep every import, and replay them | A rolling export that is imported every 5 minutes repeats a week of lines each time |
| **Layers of periods for each hour** | Chosen. An import writes only the hours that it changes, and an hour leaves with its recorded rows |

## Rule

A time has the latest label that its source has not taken back. A repeated label is not renewed. A
label of `add_samples`, or without a source, cannot be taken back.
`tests/unit/site/state/test_label_import.py` states this as a reference model, and compares it with
the store over seeded sequences of imports, samples, wrong clocks, dropped columns and restarts.
Version 0.3.0 fails all 12 seeds.

## Upgrade

The first import converts the sources of 0.3.0, and takes their labels from the samples. What one
file had overwritten of another is unknown, so taking it back leaves those rows without a label
until the other file is imported again. Where [the order is unknown too](bugs/bug-upgrade-gives-labels-to-other-file.md),
the label stays. `tests/compatibility/test_released_labels.py` checks this on
a directory that 0.3.0 writes.

## Cost

A week of 60,480 random labels for 30,240 rows of 256 features, in one run on a busy machine:

| | 0.3.0 | Ledger |
|---|---|---|
| First import | 0.7 s | 1.9 s |
| The same again | 0.4 s | 2.0 s |
| Five further labels | 0.2 s, 2.5 kB | 0.3 s, 4.8 kB |
| One copy of the state | 2.5 MB | 3.1 MB |
