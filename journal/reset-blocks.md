# Blocks across a reset

## Problem

Prototypes are means of whole blocks of three samples, so no combination of uploads isolates one.
`protoblend site reset` forgot the blocks. A user who then fed the same file from another row
published {a, b, c} before and {b, c, d} after, and a few such uploads solve for single samples.

## Options

| Option | Why not |
|---|---|
| Keep the digests, and ignore a row that was ever added | A user who resets and feeds the labels again would have no counter |
| Count with such a row, but never publish it | That site would be nobody's peer until its next labelling visit |
| Secret weights after each reset, as in the unlabelled mean | It needs no row identity, but a prototype would no longer be the mean of its samples. Not built |
| **Keep the digests of complete blocks** | Chosen |

A row of a retired block is an ordinary sample for counting. It is published only when all three rows
of that block are in the window with their earlier labels. Other rows form blocks among themselves,
and the two kinds are evicted from separate queues, so neither shifts the other's blocks. Rows of an
incomplete block, or of one with a correction, were never published and are free again. The cost is
8 bytes a sample, and at most two unpublished samples at either end of a class's repeated range.

## Checks and limits

A test feeds overlapping ranges of one-hot rows through eight resets, with changed labels and
eviction, and solves for single samples in the span of all prototypes. It finds none.

A row is identified by its exact float32 values. The same recording with other columns or other
rounding is new to the site. So is a row that version 0.1 had already evicted, and everything after
the state directory is deleted. [Secret noise](bugs/bug-sample-leak-after-reset.md) now covers all but the last.

Identifying a row by its time was considered for that gap, and not built. Many rows have no time, several
can share one second, and an uptime repeats after a move, which would withhold the new room's samples.
