# The cores after a close

This continues [compute-process.md](compute-process.md), and changes the watches of [recovery.md](recovery.md).

## The problem

With 400,000 sites on three nodes of 4 cores, the nodes were 95% busy from the close to the last blend, and the
front ends took half of that time: 370 microseconds for each blend. The kernel's threads got 1.3 to 1.6 of the 4 cores. Reading
the watches took 13 core-seconds of a node before any blend existed.

The next round's uploads made it worse. In 200 s rounds, the p99 was 38 s, and 73 s with a node paused or killed (one run each).

## The roofline

A blend needs one `pread` of 8 KB (4 microseconds) and one TLS write of 12 KB, which takes 13 to 25 on loopback. That is about 3
core-seconds for a node's 133,000 sites. A client of version 0.3.1 adds a watch, whose read and answer cost about as much again.

## What each change gains

`python -m benchmarks.request_costs --nodes 1 --cores-per-node 4 --sites 6000` ran three times each, alternately, on a 32-core AMD EPYC virtual
machine, beside the fleet load below. "After" has the first four changes of the next table. Cells are microseconds of CPU time for each site.

| Request | State process, before | After | Front ends, before | After |
|---|---|---|---|---|
| Open round, in a burst | 58, 56, 37 | 21, 25, 24 | 123, 107, 79 | 79, 78, 65 |
| Open round, 1,000 a second | 263, 271, 248 | 230, 220, 221 | 239, 254, 223 | 246, 229, 233 |
| First poll, in a burst | 21, 15, 15 | 15, 18, 15 | 94, 76, 66 | 46, 51, 54 |
| A 204 and the repeated poll | 49, 52, 49 | 32, 33, 36 | 127, 99, 115 | 101, 90, 104 |
| Close and blend | 9, 5, 6 | 6, 6, 5 | 175, 105, 80 | 76, 81, 82 |
| Close, blend and watch | 68, 72, 69 | 34, 35, 37 | 262, 229, 206 | 160, 209, 168 |

A phase includes the idle cost of its duration, which is 13 s for the repeated poll. That is most of the state process's remainder there.

| Change | Gain |
|---|---|
| Requests for the open round are checked in batches, and the front ends build the answers | Half of the state process's time in a burst. **Nothing in the front ends for requests that arrive one by one**: the wakeup is the cost, which [the poller's interval](front-end-cost.md) addresses |
| A poll that repeats an expired one only awaits its batch's read of the log | 16 microseconds of the state process, about 8 times for each site and round |
| Parsed queries are cached | 25 microseconds for each poll |
| The board holds the response's bytes, and the fleet deviations are spliced in | 4.5 microseconds, the time to decode and encode a blend. The guess that this mattered was wrong |
| The successor of a failed node holds a watch until it has the blend | See below |
| The front ends' niceness rises with their number | See below |
| A front end sends ready blends for up to 0.1 s between two batches of 256 reads | Not measured by itself |
| An owner answers another node's fetch without decoding the blends | Not measured |
| The SDK delays its watch by `expected_blend_seconds` | No watch in a usual round, unless the last poll began over 34 s before the close. Not measured on a fleet |

A full blend in JSON takes 520 microseconds and has 110 KB, and a compact one takes 36. Formatting the exact values is that cost, so it stays.

## A failed node's watches

The watches of a failed node were answered at once. Each of its sites then polled the standby, which had no blend yet. A second
later, it sent a watch of the standby to the third node, which needed a handshake.

The standby now holds the watch until the site's blend is on its board. The poll that follows is answered at once.

`python -m benchmarks.fleet_load --cores-per-node 2 --sites 50000 --interval 65 --rounds 1 --front-ends 6 --upload-window 0.995 --fault pause`,
in the same alternating runs. Every answer was right, and no site missed the round.

| | Close to blend p50, s | p99 | Maximum | Watches | Shed handshakes |
|---|---|---|---|---|---|
| Before | 5.7, 5.7, 5.9 | 9.2, 7.4, 8.2 | 46, 46, 46 | 59,743, 54,975, 55,082 | 2,765, 146, 458 |
| After | 3.7, 4.0, 4.1 | 6.9, 7.2, 7.3 | 7.9, 8.0, 7.8 | 41,510, 42,441, 43,448 | 0, 0, 0 |

The 46 s are probably sites without a standby connection. After a shed handshake they open none for 60 s, so they can send no watch. A
node therefore defers handshakes during a delivery for the full 8 s before it sheds them.

## Who gets the cores

**A wrong guess:** the nodes were busy throughout, so only the total work seemed to count, and priorities seemed useless. But the total grows with the
delivery's duration. Each second brings new uploads. Their sites' two connections are held by a poll and a watch, so they need handshakes, and slow
receipts cause hedges.

The niceness of 8 was chosen for one front end on each core, which leaves the kernel's threads 83%. A limit of 20,000 descriptors
needs 24 front ends on 4 cores, which left them 44%. The state process now raises the front ends' niceness until
their weights add up to those of one for each core. Without privileges it cannot lower it again.

`--cores-per-node 1 --sites 36000 --interval 70 --rounds 2 --front-ends 6 --upload-window 0.995 --client 0.3.1` overloads the nodes. It ran alternately on a shared machine
with a load of 50 to 90, so the figures show only the direction. Each cell has two runs.

| Niceness | First close: end of the tiles, s | p99, s | Second close: end of the tiles, s | p99, s | Hedges |
|---|---|---|---|---|---|
| 8 | 14.6, 11.1 | 33.3, 13.9 | 7.7, 6.5 | 9.6, 7.7 | 76,466, 39,472 |
| 16 | 3.5, 3.1 | 12.3, 5.0 | 3.0, 3.3 | 4.4, 4.7 | 27,476, 22,751 |

The receipts were faster too, because the delivery ended sooner.

## What remains

With all changes, 100,000 sites ran on three nodes of one core, which is the target's load for each core. Rounds lasted 400 s, and the next round's uploads overlapped the
delivery. Each row is **one run**, on its own virtual machine. One core has the same fixed costs as four, so these are worse than the target's case.

| Fault | End of the tiles, s | Close to blend p50, s | p99, s |
|---|---|---|---|
| None | 16.6 | 15.1 | 20.4 |
| A node paused | 15.1 | 16.5 | 27.6 |
| A node killed | 13.4 | 13.3 | 29.3 |
| 37.5% reconnect | 11.9 | 13.5 | 52.0 |

- **The cores are full.** Without a fault, a node's compute process took 10.9 s up to the 90th percentile, its front ends 4.3 s and its state process 2.0 s.
  That is 130 microseconds of the front ends for each blend, against 370 before.
- **The priority has a price.** The front ends got 0.15 cores until the tiles ended, and spent them on blends. Almost no receipt was given for 13 to 17 s.
  With half the added niceness, the receipts stopped too. Its p99 was 22.7, 16.5 and 15.3 s, against 16.9, 27.1 and 26.8 s. That decides nothing: each run had
  its own machine, and those of the two fastest needed a fifth less CPU time for each site before the close.
- **The tail after a fault needs handshakes.** Sites without a standby connection queue with those of the waiting uploads. After the reconnection, three cores
  made 1,100 to 1,500 handshakes a second, and six sites missed the 60 s.

## No priority bounds the wait for a receipt

With 400,000 sites, the receipts of uploads that were due during a delivery had a p99 of 19 s. Two settings hold them back: the front ends' added
niceness, and the 4 ms between handshakes during a delivery. An upload needs a handshake when a poll and a watch hold both connections of its site.

```sh
python -m benchmarks.fleet_load --cores-per-node 1 --sites 24000 --cohorts 3000 --interval 80 --rounds 1 \
    --front-ends 6 --upload-window 0.995 --overlap-seconds 20 --sdk-sites 2 --blend-timeout 35
```

Each figure is **one run**, on a machine with a load of 50 to 90. The nodes were saturated before the close too, and up to 6% of the sites missed the round. No answer was wrong.

| Added niceness | Delayed handshakes | The front ends' share of the core | End of the tiles, s | Blend p99, s | The next round's receipts: p99, s |
|---|---|---|---|---|---|
| **8** | **Yes** | 0.18, 0.19 | 10.7, 14.9 | 15.0, 16.5 | 12.8, 15.9 |
| 8 | No | 0.14 | 7.6 | 8.2 | 8.2 |
| 5 | No | 0.22 | 9.6 | 10.1 | 9.0 |
| 0 | Yes | 0.32 | 18.8 | 19.6 | 15.8 |
| 0 | No | 0.32, 0.35 | 18.5, 14.7 | 19.2, 15.5 | **3.0**, 14.4 |

In one run of seven, the receipts did not wait for the tiles. It had neither setting, its tiles took the longest but one, and its repetition gained nothing.
The second row suggested deleting the handshakes' delay alone. But with a node paused, that gave a blend p50 of 16.7 s against 6.9 s, in a run that was already
slower before the close. So nothing was changed, and `computation_delays_receipts` became an expected failure. The cores are full, and only less work would serve both. [A later design](listener-steps.md) removed both settings.

A node that resumes after a pause computes its shards of the last round, although others may have delivered them. A heartbeat says only that its sender has finished
its own shards, and not whose it took over. The resumed node also owns those sites again, so it needs their blends for any that return late.

## Not built

| Option | Why not |
|---|---|
| Read no idle standby connection during a delivery | It would postpone about 8 core-seconds. But a watch cannot be told from an upload before it is read, and the SDK suspects a node that answers a watch 4 s late |
| `SCHED_IDLE` for the front ends during a delivery | A process without privileges cannot leave that policy |
| Refuse all uploads during a delivery | Admission already refuses those that have waited in their sockets for too long |
| Request no blends of a node's own shards | About 3 microseconds for each site. Failures and the end of a round reach a poll only through its request |
| Cache verified tokens in the state process | Repeated polls are most of the checks, and now skip it |
