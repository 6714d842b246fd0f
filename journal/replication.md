# Replication

Uploads that repeat, and the digest that checks a delta, are in [unchanged uploads](unchanged-uploads.md),
which supersedes this entry on those points.

## Problem

An acknowledged upload must survive the loss of a node, and every node must agree on which uploads
are in a round. At 100,000 sites a round is 2.1 GB. Agreement is needed for about 90 bytes of each
upload: its key and digest.

## Options

These are design-study figures: three nodes, 21 KB values, fsync on.

| Option | Result | Verdict |
|---|---|---|
| Everything in etcd 3.4 | 1,500 to 2,800 writes/s. 100,000 uploads took 3.9 GB of memory and passed the default quota | Does not scale |
| NATS JetStream | 3,000 to 3,800 writes/s, failover in 4.3 to 7.7 s. Debian's version cannot fsync each write, and it lost 100 acknowledged writes with an old disk and a peer down | Rejected |
| PySyncObj | Never calls fsync | Rejected |
| A leaderless quorum with our own Paxos | 2,700 to 3,400 writes/s, and `pip` alone installs it. A bare majority cannot tell which of two conflicting uploads was acknowledged | Runner-up |
| **Data on a quorum of disks, order in etcd** | Commit and watch in 6 to 9 ms for 1 to 200 receipts; failover in 1.1 to 2.0 s | Chosen |

The order of the two writes is the whole safety argument. Data goes first, so a committed receipt
always names data that a majority holds. Data without a receipt is garbage, and retention deletes it.
A commit names the membership epoch of its quorum, and is refused if a disk was replaced meanwhile.

## One file a round, not one a batch

The starting design made each batch an immutable, content-addressed file. At 500 uploads a second
a batch is one or two uploads, so 576 rounds of 4,000 sites would be over a million files, each
with a second fsync for its directory entry. That variant was not built.

Instead each *upload* is content-addressed, and a node appends them to one file for the round, in
whatever order they reach it. The files of two nodes differ, and nothing depends on their bytes.

- A receipt already holds the upload's digest, so the log needs no segment digests.
- Repair is a set difference, and fetches single records from any node.
- Batches from different nodes share one fsync ([node-speed.md](node-speed.md) has the gain).
- Retention is one `unlink` a round.

The cost is that a reader must find records after a torn write. Each has magic bytes, a size and
its SHA-256. Fuzzing found the one subtle case: a torn record passes its check if the next
record begins with its missing bytes, so a scan must resume inside the last good record.

A resent record is appended again even if the file holds it. After a failed fsync, Linux shows
pages that the disk lacks, so presence proves nothing.

## Every node gets every upload

A blend needs all of the round, so sharding the data would move it at the close, when time counts.
Sending it while the round is open costs each node 21 KB a site in a round: 3.5 MB/s at 100,000
sites. [million-sites.md](million-sites.md) says where that ends.

## What went wrong

- The first version sent each batch to every node at once. That is quadratic in messages, and
  saturated 15 nodes ([node-speed.md](node-speed.md)).
- [fault-testing.md](fault-testing.md) lists the bugs. The only one that lost data was in the use
  of etcd, not in the quorum.
