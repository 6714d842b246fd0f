# A node holds the reference set and its shards

This supersedes the worker feed and the whole-round collection of [large rounds](large-rounds.md).

## The problem

Every node received, decoded and prepared every upload. With a million sites on 25 nodes, loading took
4 to 13 s and preparing 18 to 58 s on each node, so more nodes added nothing. With algorithm version 3,
a blend depends only on the reference set and the site's own upload. The question left for the node was
how it gets those uploads in time.

## Push or pull

The worker feed pushed each upload from the node that had committed it. To push only what a worker
needs, the sender would have to know the receiver's shard map and its guess of the reference set, and an
unchanged upload has no payload to push. A node that has just started, or whose shards have changed,
needs a pull anyway. So there is only the pull, and the feed is deleted. This choice was made on those
grounds, and a selective push was not built.

A prefetch decides nothing. At the close the node selects the references from the closed round's
receipts, and reads whatever it lacks. An upload stays in memory by site and digest, so an unchanged one
is read and decoded once.

## The index

Every node still needs every receipt, in the order of the site ids: for the input digest, for the
selection, and to find any site's upload. CPU seconds for a million receipts, one run on a busy machine:

| | While the round is open | After the close |
|---|---|---|
| A sorted list and a dictionary, as before | 3.5 | 1.2, with the GIL |
| NumPy columns, merged by a stable sort | 1.0, and 0.05 for each merge | 0.12, in a thread |

These columns took 63 bytes a site. Two more came later: the order of the commits, for adjacent reads,
and the prefetched upload itself, because looking each one up again took 1 to 3 s of a close with 100,000
sites. A stable sort is linear on the part that is already sorted, so the
same merge serves a prefetch, the close and a cold start (0.46 s).

## What needed care

- A node that starts before the others owns every shard for a moment. It would load the whole round. A
  prefetch therefore looks at the shards again after 32,768 uploads, and a job abandons its loading when
  its shards shrink.
- The sites of a failed node reach their standby one by one, and a site costs far more alone than in a
  full tile. A job plans such sites only when no tile is awaited, so they accumulate.
- A fleet of up to 16,384 sites is still held whole. Plain clients change node with every request, and
  each would otherwise cost a read.
- A lost upload now costs only its own site's blend, unless it is a reference.
- The first version read uploads in the order of the site ids. Unchanged uploads lie in up to 144
  segments, so a batch of 1,024 would have made 144 reads. Rows are now ordered by segment.
- The scheduler's test expected a waiting site of another shard as exactly the second tile. Threads now
  go on with their own shards while that site's upload is read. The order of planned tiles has its own
  test, without I/O.
