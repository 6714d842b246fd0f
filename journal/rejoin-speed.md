# Rejoin speed

## Problem

A node with an empty disk fetches every retained record before it votes. Meanwhile a three-node
cluster stops at one more failure. Repair ran at about 100 MB/s, and the default retention of a
4,000-site fleet is 22 GB. It fetched 256 records, hashed them, fsynced, and only then asked for
more. The sender hashed each record twice: to index the file, and to read the record.

## Limits

One core of the test machine hashes 1.1 GB/s and decrypts 1.85 GB/s. The receiver must do both, and
copies each byte about six times, so one event loop ends near 450 MB/s (estimated). The disk took
800 MB/s in synchronous 2 MiB writes, but 160 MB/s into memory that the VM had not touched before.

The two senders are the only majority left, and serve every site. The receiver serves nobody. So
work belongs on the receiver.

## Options

Each figure is one run of the fetch alone: 48 rounds (1.82 GB), three nodes on four shared cores,
and one client that uploads to the senders with 20 ms pauses.

| Option | Fetch (s) | Upload p99 (ms) | Verdict |
|---|---|---|---|
| Before | 23.6 | 28 | |
| Three rounds at once, still by digest | 19.6 | 53 | Uploads suffer, probably because the senders' threads take the GIL after every record. |
| Raw 2 MiB ranges of the file, one round at a time | 15.2 | 29 | The sender only reads and encrypts. |
| Both | 10.7 | 31 | |
| Both, hashing in threads | 13.4 | 33 | Slower. A record takes 9 µs to hash, and then its thread needs the GIL again. |
| Both, dropping written pages from the cache | 11.1 | 32 | No gain. |
| **Both, 4 MiB ranges** | 9.9 | 31 | Chosen. |
| Both, 4 MiB ranges, six rounds at once | 11.3 | 35 | The receiver's event loop is the limit. |
| Both, 8 MiB ranges | 8.4, 8.9 | 39, 42 | Each range holds a sender's event loop twice as long. |

Two more were not built. Storing the bytes unverified would save a quarter of the receiver's CPU,
but the node would vote for records that it may not hold. Receiving in several processes would
scale further, but would bypass the disk reserve and the failure reporting of the replica, and
take more of the senders' event loops.

## The choice

A segment that lacks over half of its records is copied by ranges, from the aggregator with the
fewest copies in progress. The receiver keeps only payloads whose SHA-256 the manifest lists. A
damaged header or a timeout ends the copy, and the next node or the old fetch by digest supplies
the rest, so only that path declares data lost. At most three ranges are in flight. Files are
still verified one at a time, because a serving node does that too.

## Result

On an otherwise idle machine with four cores for each node, in three alternating runs, from the
start of the process until it is ready:

| 48 rounds, 1.82 GB | Rejoin (s) | Upload p99 (ms) | Peak memory of a sender (MiB) |
|---|---|---|---|
| Before | 25.4, 20.2, 19.7 | 24, 27, 22 | 453 to 477 |
| After | 10.3, 9.7, 9.2 | 31, 31, 28 | 468 to 486 |

That is 2.1 times faster, and about 2.5 times without the 3 s that any start takes. The aim of
several times was missed: the receiver's event loop is busy three quarters of the time, and 40% of
that is AES and SHA-256.

Full retention (576 rounds, 21.8 GB) took 88, 74 and 77 s, with an upload p99 of 38 to 43 ms and at
most 521 MiB for a node. The old code was not run at that size.

The senders' segments are hard links to one file, so they are read from the page cache, and the
network is loopback. A 1 Gbit/s link allows only 118 MB/s.

## Wrong guesses

- That hashing belongs off the event loop. `hashlib` releases the GIL, but for too short a time.
- The first run of the new code took 27.6 s in all, and the next 13.5 s with no change. The likely
  cause is untouched memory: the first `dd` after it was five times slower than the second.
