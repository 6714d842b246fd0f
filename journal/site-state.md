# A site's durable state

[Flash writes](flash-writes.md) supersedes the rule that every save holds the whole state.

## Problem

A site kept three files: the model, the client's outbox and blend, and the digests of the rows that
the agent had learned. Each was atomic, but they were not atomic together. Reproduced with 200
labelled and 300 unlabelled rows of 64 features, on three nodes:

| Fault | Counts before | Counts now |
|---|---|---|
| `client.sqlite` or `learned-rows.sqlite` zeroed | 0 | 300 |
| The model's file zeroed (now: one of two copies) | 0 | 300 |
| The model deleted, and the same labels fed again | 0, with exit status 0 | 300 |
| A restart with a rotated token | 0 | 300 |

One streamed label of 256 features also wrote 3.2 MB, because every save rewrote the model.

## Options

The model exports immutable records, one for each sample, so any store only adds and removes keys.
Measured with 2,048 records of 1 kB, replacing one sample and two small records 3,000 times, from
`write_bytes` in `/proc/self/io`:

| Store | Written for each label | A flipped bit in a sample |
|---|---|---|
| SQLite, rollback journal | 80 kB | Not tried |
| SQLite, WAL | 45 kB | Returned as data; `integrity_check` says "ok" |
| **Two copies of a checksummed log** | 12 kB for both | Detected; the other copy is used |

SQLite was the first plan. But one file makes every damage fatal to the labels, which cannot be
replaced, and two WAL databases would write 90 kB and still need checksums and a rule for choosing
between them. That rule and the checksums are most of the log's code. With the real model's records
the agent writes 28 kB for each label, compaction included.

Also considered: a journal of labelled rows on top of a snapshot. The snapshot must be written
before each upload, so a site with one label a round would still write megabytes for it.

## Rules that came out of it

- **A failed disk stops no round.** Blends still arrive, but the upload repeats the last published
  prototypes. Publishing a block that is not on disk would let a restart publish it again with one
  sample replaced.
- **Each copy tracks its own keys,** so a save after a failure writes what that copy lacks.
- **A file that was absent at the start is never overwritten.** If the disk is mounted late, the
  first save would otherwise replace the real state with an empty one.
- **Released digests are imported only with a full window.** A smaller model recognizes all of its
  own samples, so other digests can only name labels that were lost with an earlier model.
- **A reset ignores blends from before its first upload.** Otherwise the start-up fetch would bring
  back the old room's blend.
- **Temporary files** are locked by their writer, and any later write in the directory deletes the
  unlocked ones. `O_TMPFILE` would still need a name between `link` and `rename`.

## Memory

An agent with 512 features stayed at 192 MB resident between rounds. The model is fitted by whichever
thread needs it, and glibc keeps freed blocks for each thread. Each change by itself:

| Change | Between rounds | CPU |
|---|---|---|
| None | 192 MB | 31 s |
| `MALLOC_ARENA_MAX=1` | 138 MB | 30 s |
| `MALLOC_MMAP_THRESHOLD_` of 256 kB | 165 MB | 47 s |
| **`malloc_trim` around each round's work** | 90 MB | 23 s, on a less busy machine |

`malloc_trim` also changes no setting of a program that embeds `Site`. The runs are single, and each
reading falls at an arbitrary moment of a 3 s round.

The peak is still 106 MB at 256 features and 138 MB at 512: imports take 54 MB, and one fit at 512
features allocates 32 MB. Neither malloc setting lowered it by more than about 4 MB.
[Later work](site-footprint.md) lowered the peak, and did limit the arenas.

## Checks

Every truncation and one flipped bit in every byte of a small log; a seeded state machine of agent
runs with torn writes, damaged copies, replayed rows and refused tokens (it fails if
unsaved samples are published); SIGKILL at each of the first
24 syncs and renames of a real agent; and, once, a full and a read-only tmpfs.
