# Unchanged uploads

## Problem

In an earlier prototype, 60 site models repeated their previous upload in 95% to 99% of the rounds.
Each repeat was replicated and stored again, and each delta was expanded from a disk read. With
`fleet` traffic an aggregator received 3,740 bytes for each upload, and 4,000 sites took 8.2 GB.
Unchanged deltas were the slowest uploads of all: 2,700 a second, against 9,300 for whole ones.

Fifteen times fewer bytes leaves 250 for each upload. New payloads take about 115 of those. The log
entry (68), the manifest (45) and the checkpoint (85) therefore had to shrink too.

## References

| Choice | Alternative, and why not |
|---|---|
| The state holds each site's latest upload, and a log entry names only the receipt that stored the payload | Entries with a digest and a sketch need no such table, but take about 80 bytes instead of 19. A bus that was offline overnight would also need an old manifest |
| A quorum confirms each reference from its index and the file's inode, size, mtime and ctime | Trusting the earlier commit saves a round trip, but acknowledges an upload whose payload is gone, round after round. Reading the payload costs a random read on every aggregator |
| A reference is at most 144 rounds old, and within the retention | Reference counts need compaction of segments. Always keeping 144 more segments would multiply the disk of a fleet that retains 2 rounds and changes every upload, so each round records its oldest reference |
| The age limit varies from 109 to 144 by digest | With one limit, a fleet that started together stores everything again in the same round |

The alternatives were rejected on these estimates, and were not built.

An unconfirmed upload is stored as a new one. If no disk confirms it, it is also appended to the old
segment, which repairs the rounds in between. Bit rot that changes no ctime still passes the
confirmation until a read or the daily scrub finds it.

## Manifests and checkpoints

Aligning each column with the previous one by hand would need separate code for every table of the
state. Zstandard with the base as a prefix and long-distance matching handles both. On synthetic
tables in which 10% of the digests had changed, in bytes for each site:

| | Raw | Level 1 | Level 3 | Level 3, matches from 32 bytes | Level 6 |
|---|---|---|---|---|---|
| Manifest, 4,000 sites | 52 | 7.4 | 7.0 | 7.0 | 7.0 |
| Manifest, a million | 52 | 7.5 | 7.7 | 8.3 | 7.5 |
| Checkpoint, 4,000 | 153 | 28 | 16 | 15 | 14 |
| Checkpoint, a million | 153 | 31 | 31 | 49 | 31 |

We use level 3 with matches from 16 bytes. Deltas refer to a whole base and never to each other, so
a read takes two files. Until now, damage to one file on every disk cost only that round, or fell
back to the previous checkpoint. To keep that, a base is stored twice.

`python -m benchmarks.storage_size`, with 4,000 sites for 1,060 rounds:

| | Received bytes for each upload, before | After | MB on the disk, before | After |
|---|---|---|---|---|
| Payloads and confirmations | 3,542 | 125 | 7,976 | 277 |
| Log entries | 68 | 19 | | |
| Manifests | 45 | 15 | 178 | 62 |
| Checkpoints | 85 | 29 | 0.5 | 0.9 |
| All | 3,740 | 189 | 8,154 | 340 |

That is 19.8 and 24.0 times less. References alone would give 11.6 times fewer received bytes. The
generator changes about 3% of the bytes. At 7%, the highest share that the site models showed,
the same overhead would leave 11 times.

## Deltas

zlib checks a dictionary by Adler-32, which a change of (1, -2, 1) in three bytes defeats. The SDK
now sends the SHA-256 of the result, and not of the base: it proves more, and it identifies an
unchanged delta without the body. The SDK of 0.2.0 sends no digest, and nodes
[now refuse its deltas](bugs/bug-delta-without-digest.md).

`benchmarks/ingest.py --cores-per-node 4 --processes 8 --seconds 8`, with full uploads, in three
alternating runs on an idle 32-core AMD EPYC machine:

| Receipts a second | Offered | 0.2.0 | After |
|---|---|---|---|
| New | 11,000 | 7,456 to 9,036 | 8,751 to 8,761 |
| Unchanged, whole | 17,000 | 8,740 to 9,593 | 16,801 to 16,970, none refused |
| Unchanged deltas | 19,000 | 2,508 to 2,877 | 18,892 to 18,999, none refused |

Earlier runs gave only 12,600 to 17,800. Their phases were shorter, and began with every site's
first upload, which is new. The backlog made the driver open about 3,000 connections. Since then a
warm-up phase comes first. Two changes came at the same time, and were not timed alone: a delta with
the right digest need not name the latest receipt, and a new receipt is acknowledged directly.

## Index files

A round now lies in up to 144 segments, so a start cannot scan them, and their indexes must stay in
memory. Sorted columns of 64-bit digest prefixes take 20 bytes a record, against about 270 in a
dictionary. The first version saved an index every 32,768 records, without fsync. After a power loss
with 12,000 full uploads, every node then scanned 380 MB for 6 s, and meanwhile hedged its reads to
nodes that were scanning too. An index is now saved durably as its segment grows, and a read leaves
the local disk only when that makes no progress.

## Stalls

`python -m benchmarks.storage_stalls`, one run each on a busy machine. The million has uploads of
600 bytes.

| Longest stall | 200,000 sites | A million |
|---|---|---|
| Ingest | 0.14 s | 0.18 s |
| Close, which updates each site's latest round | 0.11 s | 0.81 s |
| Manifest and checkpoint | 0.09 s | 0.28 s |
| Repair | 0.01 s | 0.04 s |
| Loading the state at a start, before the node serves | 0.17 s, of 1.7 s | 1.4 s, of 9.8 s |
| A receipt's CPU time and memory on each node | 8.2 us, 139 bytes | 9.2 us, 133 bytes |

The table of latest uploads comes on top, once for each site.

A repair that was deferred during a delivery used to wait its whole interval of 2 s. With rounds of
2 s and timers on a shared grid, every attempt then fell into a delivery, and five disk fault tests
failed. A deferred step now tries again at the next tick.

## A million sites

One run on three nodes of a busy machine, with two rounds of 800-byte uploads:

| | Seconds | Peak MiB |
|---|---|---|
| Backup | 98 | 929 |
| Restore of the files | 50 | 1,218 |
| Export | 258 | 539 |
| `rounds verify --sample 20000`, of the cluster and of the export | 17 and 21 | 912 and 1,400 |
| Rejoin | 48 | 1,386 |
| Restart of one node | 6.3 | 840 |

On 12 machines with a million sites, two aggregators wrote checkpoints seconds apart, because each
paused only after its own. The second compaction made a node that lagged by seconds reload the state,
which stalled it for 12.5 s. The pause now follows any node's checkpoint, and is 150 s at that size.
The limit of 5,000 entries between checkpoints now grows to a tenth of the sites.
