# Samples have keys, and imported labels are a table

## Problem

Version 0.3.1 recognized samples by their values, in about 1,600 lines. A row that repeated earlier
values could not enter a block, because the exact sum of such a block reveals the row. Each
consequence had become a rule: repeats as substitutes, retired blocks, restored samples, and layers
of labels that an import reconciled with the samples. Eight cases stayed open. Prototypes of integer
rows were [off by half a person, or missing](bugs/bug-repeats-evict-prototype.md).

## Keys

| Key | Result |
|---|---|
| The values, unless the times contradict, as [before](sample-identity.md) | The rules above |
| The time alone | Not built. Several rows share a second, and an uptime repeats |
| Always the time and the values | Not built. Every float recording that is read again with other times, or none, would be learned twice. 0.3.1 recognizes those, and its log has no times for them |
| **The caller's identifier. Otherwise the values, with the time if the row is coarse** | Chosen |

Three matches by value remain, each for a bug of an earlier version: a coarse row without its time, a
sample without a time, and a time that is truncated. A sample without a time now absorbs one later row.
It used to absorb every equal one.

A wide coarse row had 19 bits of its time in its key. A test of a stuck sensor showed a collision
among 1,000 equal rows, so it has 27 now. Lookups also try the old form.

The log has an entry for every label of a key, and the last one holds. So an evicted sample is ignored
under its old label, and returns under a new one. That replaced `restore_samples`.

## Blocks

A block is complete at three *distinct* rows, and a repeated row joins it with its full weight. So the
prototype is the class's mean, and a held reading changes nothing until two other rows follow.
[Noise](sample-noise.md) makes the sum of such a block safe. At first a correction dissolved its block.
That revealed more than 0.3.1, so [a sample now keeps its block](block-log.md). Eviction is a heap for each class.

Without corrections, all but the last two distinct rows of a class are published, unless their block has a faulty sample.
Without the noise, twelve generated cases and six of Wi-CaL gave exactly the errors of 0.3.1.

## Imported labels

[Statements](label-statements.md) have replaced this table.

An import appends the entries that change its source's labels, with a rank. Taking a label back is an
entry too. A row's label is its highest-ranked source's, and the samples are the join of that with the
recorded rows, at most 15 for each label and hour. A repeated import appends nothing.
[The ledger](label-ledger.md) had rejected keeping every import because of rolling exports, which
differences solve. The reference model of that entry passes unchanged, also across an upgrade.

Version 0.3.0 stored periods without labels. They become presumed entries, and the source's next import
fills them in at their old rank.

## Rows expire

A row was erased only by one at the same time of a later week, so 720 of 720 rows outlived six weeks.
Expiry by a row's own time would erase a recording as soon as it is read. A time of arrival in each slot
would change the file's format. Instead, an hourly scan notes when it first finds each hour of rows, in
the site's state, and zeroes them 7 days later. Rows from before the upgrade get 7 days from then.

## An empty room of zeros

Flat samples with label 0 had to outnumber the class's others by 4 to 1. Now they need a majority, and
that ratio only against the others that lie in no occupied class. Those that do are wrong labels, and
are not used. Unlike [the failed attempt](bugs/bug-dead-rule-drops-empty-room.md), three dead rows are no majority.

## Cost

CPU seconds and peak memory of `benchmarks/samples.py`: three alternating runs on a busy machine.

| A million | 0.3.1 | Now |
|---|---|---|
| Samples of 64 floats | 14.5 to 19.6 s, 80 MB | 10.2 to 13.0 s, 81 MB |
| Samples of 8 integers | 23.4 to 26.9 s, 132 MB | 14.5 to 15.5 s, 80 MB |
| Rows of 8 integers, then labels | 27.7 to 31.1 s, 406 MB | 15.5 to 19.5 s, 334 MB |
| Rows of 256 floats, then labels | 13.5 to 14.7 s, 420 MB | 4.1 to 4.3 s, 295 MB |

That was before the log of blocks, which [adds time and memory](block-log.md#cost).

The first version rebuilt its index of blocks in each call, so one sample took 7.3 ms in a full window,
against 2.0 ms. A store now hands the index to its successor: 0.8 ms. The noise of a full window takes
12 ms for each upload with 64 features, and 36 ms with 512.

We expected the code to shrink by half. It has about the same length, because 150 lines convert earlier
formats, and the matches by value stayed.

## What no rule can decide

| Input | Two histories with these bytes | Behaviour |
|---|---|---|
| Known coarse rows with other times | A recording in another zone, or a room that [fills alike on two days](bugs/bug-false-replay-relabels-samples.md) | New samples. With `ids`, a repeat |
| At 1020, rows of 1000 to 1018. At 1030, rows of 1001 to 1019 | A second, late batch. Or a clock that was 20 s fast while the first batch was delayed, and was then set back | They get no label, and the import says so. A wrong label would reach peers |
| A file's first import after 0.3.0 gives 8, where another file has since given 3 | The line was 8 before, and was corrected. Or it was 7, and is an edit | The 3 stays, and the import names `--replace` |
| Rows without feature names | Swapped columns, or a room whose signals are swapped | See [column orders](column-orders.md) |
