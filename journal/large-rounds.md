# The state process with 100,000 to 1,000,000 sites

Partly superseded by [sharded-inputs](sharded-inputs.md) and [recovery](recovery.md).

## Problem

One event loop applies the log, sends heartbeats and releases blends, and it shares the GIL with the
kernel's Python. A node that is silent for 2 s loses its shards, and its sites open connections
elsewhere. Several steps took time in proportion to the fleet, in one piece.

## What was changed

`benchmarks/large_fleet.py` runs each step on real nodes and reports the longest stall. The changes
below landed together, so only those with a figure were measured by themselves.

| Step | Before | Now |
|---|---|---|
| Receipts | Three dictionaries and one more for each site | Append-only columns. A reader keeps a row number instead of a copy |
| Keeping the open round in memory | A set difference of the whole round, twice a second, and a decode of every upload as it arrived | Each new row takes its payload from a buffer. A replaced upload is not decoded |
| Loading a closed round | Sort, hash and two dictionaries in one call | In steps, from a list that is sorted as receipts arrive |
| Checkpoint | One encoding call and one record, which also counted against the 128 MiB write queue of uploads | Chunks of 4,096 items, stored in parts of 2 MiB, with a pause that grows with the state |
| Assigning shards | A hash and a sort of every site on the event loop, at each change of the live nodes | One array of shards for each round, and tiles planned in a thread |
| Choosing a tile | All waiting sites sorted for each tile | A waiting site moves its whole tile forward |
| A waiting poll | A task and a new timer | A future and the timer that it had |
| Manifests in memory | 64 of any size | 256 MiB |
| Workers | Every upload, manifest and checkpoint, written and fsynced | Uploads that still count after up to 2 s, in memory |
| Repair, checkpoints and the report | Any time | Not while blends are due |

Options that were rejected:

| Option | Why not |
|---|---|
| Encode a checkpoint in a forked child | Copying the page tables of 20 GiB is itself a stall, and the process has threads |
| Encode it in a thread | msgspec holds the GIL, and a busy Python thread costs the loop a switch interval at each system call |
| Sort the round with NumPy at the close, through the manifest | Built first. Loading a million sites took 6.9 s of CPU, on the critical path |
| Workers pull uploads from the aggregators | 22 workers would read 200 GB a round from three nodes. Pushing from the node that took the upload spreads that over all |
| Workers hold only the rows of their cells | Cells are known only after the close, so rows would move on the critical path |

One stall remains: the close records each site's latest round in one call, which took 0.6 s of CPU
at a million sites.

## The log

A request waited for the read in flight and then for its own: four round trips from a follower.
Reads now overlap, and an append releases waiting requests too. The four slow-link cases pass with
their 2 s rounds; one of them had not finished before.

History was read one revision to a range, 120 to a call. A writer needs 12 appends to overwrite a
key, so one range now returns 12 revisions, and a page is 600.

## Handshakes were the limit, not the kernel

Three nodes of 8 cores, 100,000 full sites, on virtual machines whose OpenSSL prefers P-384. A
handshake cost a node 5.5 ms, so it could do about 900 a second.

| Run | First round | With the leader killed at the close |
|---|---|---|
| First | 1,747 sites missed it. Blends took 46 to 48 s, with stalls of 9 s | Stopped |
| Standby connections opened early; first check after `expected_blend_seconds`; front ends below the kernel in priority | Nobody missed it. Blends within 13 s | 37 to 39 s |

In the first run every site opened its standby connection in the last 30 s, at 1,100 a second for
each node. Uploads queued behind them, were hedged, and opened more. After the close every site
asked the standby about its owner at 1 s, and hedged that too. Front ends and kernel threads had the
same priority, so a kernel thread was often preempted while it held the GIL, and the event loop
waited for it.

In the second run, a site that had lost its owner or standby checked on the remaining one through
the third node, to which it had no connection. That was 66,000 handshakes on two nodes, 10 to 15 s
after the close. In a large fleet a site now checks only on a connection that is already open.

We had expected the kernel to be the limit. It took about 25 core-seconds of each node.

## A stall must not look like a failure

At 200,000 full sites on three nodes, computing stalled the state process for about 3 s. Its front
ends then refused every poll, its peers took over its shards, and its sites opened connections to
the other nodes. Each reaction added load, and with one node killed the round took over 100 s.

The timeouts for liveness, etcd and the front ends now grow with `expected_blend_seconds`. The SDK
retries on open connections, a waiting poll has no task, and repair, checkpoints and reports wait
while blends are due. The same case then took 41.6 s. The stalls remain, up to 4.4 s.

The two final runs at 100,000 sites (p99 23.5 s, target 20 s) preceded the last change to the front ends.

## A million sites

The first attempt overloaded etcd within 10 s: overlapping calls returned each entry many times.
Batches are now spaced by the square of the number of nodes, and above 7 workers reads do not overlap.

The second attempt, on 5 aggregators and 20 workers, took the uploads (0.6% of the sites missed the
round), but nodes finished computing only 35 to 104 s after the close. Every node loads the whole
round (4 to 13 s) and prepares it (18 to 58 s; the machines differed by a factor of 3). On the
development machine about 9 s of the preparation is serial. It preceded the timeouts above, and its
history was not checked. 500,000 sites held on the same number of nodes.

Open:

- Divide the preparation among the nodes, and let a worker hold only the rows it needs.
- 500 to 1,300 requests a run timed out, nearly all of them blend polls that ended 10 to 20 s after
  the kill, many on the killed node. We did not explain each one.
- Backup, rejoin, `explain` and `rounds verify` were run at 200,000 sites, not at a million.
