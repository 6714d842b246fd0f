# Recovering from an outage at the speed of the hardware

This supersedes the large-fleet rules of [hedging.md](hedging.md), and the refusal of sites during
loading in [front-ends.md](front-ends.md).

## Problem

With 0.2.0, 100,000 SDK sites on three nodes of 8 cores never recovered from a 15 s power loss, and
12,000 plain clients on three of 4 cores needed 91 s. These figures, and those marked so below, come
from trials of an earlier prototype. The accept queue is served oldest first, so nodes spent their
handshakes on clients that were about to give up, and each site made about three. Timeouts grew with
the fleet to hide stalls, so a paused node went unnoticed for up to 17 s.

Unless stated, runs are on separate virtual machines with TLS and fsync, and times count from the
restart. Their network tunnel takes 1 to 1.7 cores of each node, and some machines are half as fast
as others. Large runs are too long to repeat for every change, so several rows hold more than one.

## Roofline

A handshake with P-384 took 3.1 to 4.1 ms there. Three idle nodes of 4 cores made 1,900 a second.

| Seconds | 12,000 sites, 3 x 4 cores | 100,000 sites, 3 x 8 cores |
|---|---|---|
| Start, until the first handshake | 3 | 3 |
| Handshakes on idle nodes (scaled by cores for the second column) | 6.3 | 26 |
| Limit | 9.3 | 29 |
| Beside the handshakes: loading, preparing and computing | 6 | 20 to 29 |
| Measured, p99 | 13.5 to 14.3 | 44 to 46 |
| Measured, last site | 14.9 to 16.6 | 49, 59, 49 |

The rest is the round's own computation, which takes a quarter of the cores, and the last backoff.
The run of 59 s was a silent power loss, without resets; all but 5 of its sites were served by 47 s.

## What each change gained

| Change | Effect |
|---|---|
| Close a connection that has queued for 1 s, if 32 more wait | Earlier prototype: client timeouts 20,644 to 572 |
| The SDK uses the connection that it has | 1.2 handshakes a site 45 s after a restart. A first-round burst on one machine: 33% to 44% missed the close, and now 0%, 0.6% and 4.1% |
| Both, with bounded steps | 100,000 sites recover, in 77 s. But only 81% joined the next round, whose blends took 110 s |
| A saved segment index, no remote reads while the disk works, reads in file order, one golden digest | Loading 12,000 uploads: 8.4 to 14.4 s, and then 3.0 s |
| Those, paced commits and log reads, and no maintenance during a delivery | Loading 100,000: 24 to 37 s, and then 8 to 13 s. Last blend at 49 s, and 99.99% in the next round |
| A backoff limit of a third of the overload's duration, instead of doubling | Last of 12,000 sites: 10 to 46 s after the p99, and then 1.4 to 2.3 s |
| 256 calls and 256 replies in an iteration, and a collector on a timer | Longest stall with 200,000 sites on one machine: 0.4 s (`benchmarks/large_fleet.py`, one run, 2,000 waiting sites) |

The second bottleneck was the GIL, and not the handshakes. Group commit and log reads clock
themselves, so they filled the event loop at any load. A thread that released the GIL for each record
then waited a millisecond for it each time: one node needed 75 s to load a round.

## Noticing a failed node

A site cannot tell a paused node from a large round by time alone. The costs are estimates for a
million sites on 11 nodes.

| Option | Cost | Verdict |
|---|---|---|
| Timeouts from the fleet's size | None | 25 s to notice. Deleted |
| Ask the standby every 2 s | 45,000 requests a second on each node | Too much |
| Interim responses from the owner | A core of each node; aiohttp hides them | Not built |
| **A watch: the standby's front end holds one request while the owner computes** | One request for each late site | Chosen |

With a node paused at the close of 100,000 sites, the other two computed 49,000 and 51,000 blends,
so none twice. A node of 0.2.0 ignores the parameters and answers at once, which is the earlier check.
TCP keepalive, only while a blend is late and no standby answers, finds a machine that has restarted
without a reset.

**The target of 15 s is missed:** p99 was 22, 30 and 22 s. The same close takes 14 s without a fault,
because loading, preparing and sending hold the GIL, and the kernel gets under 3 of 8 cores. The run
of 30 s was the sites' first round, in which 2% had no standby. Such a site now connects to one within
5 s; that was not measured again.

## Clients with short timeouts

100,000 plain clients ask a random node, time out after 3 s, and half of them want JSON. One node
failed at the close. Times count from the close, and these histories were not checked.

| Design | Last blend |
|---|---|
| Hold each request (earlier trials) | 145 s: every timeout costs a handshake |
| Refuse after 1.5 s, and cancel the work | Over 149 s: no retry found its blend ready |
| Refuse, finish the work, and let 1,024 requests queue in each front end | 63, 63 and 102 s |
| **Keep the work in the state process, refuse only what is not ready, and queue 256** | Not measured at this size |

In the run of 102 s, no blend was delivered for 10 s. The likely cause is that the long queue made
ready blends slow too, so that every request was refused. The last design cannot do that.

## Four times the fleet

48,000 SDK sites on three nodes of 4 cores made steady progress, and all joined the next round. The
last had its blend after 64 and 59 s, so 29 blends of the first run were late. That is 40% to 43% of
the idle handshake rate, against a target of 70%. The front ends got 1.7 of the 4 cores, and the
tunnel took one, partly for the five shed attempts of each site.

## What gained nothing

| Trial | Result |
|---|---|
| A 20 ms scheduler slice for front ends | The state loop still waited 5.3 s for a core, against 5.6 s |
| `SCHED_IDLE` for front ends | 3.6 s, but loading was hardly faster, and other programs could starve them |
| `SCHED_BATCH` for front ends, at 50,000 uploads a second on one machine | 6,706 to 7,349 receipts a second, against 7,151 to 8,058 |
| Counting the heap's blocks twice a second, to time full collections | It took 10% of the GIL. It now runs every 17 s |

## Process settings across a close

One node of 4 cores on a busy machine took 2,000 uploads a second, with a close every 3 s. Each row
has three alternating runs. The first run of each was disturbed, so the latencies show only that no
setting matters much at this size.

| Without | Close to blend p99 (s) | Peak memory (MiB) | Decision |
|---|---|---|---|
| Nothing | 1.38, 0.68, 0.68 | 880, 738, 735 | |
| The allocator's trim and mmap thresholds | 0.74, 0.64, 0.71 | 729, 739, 743 | Deleted |
| One arena | 1.22, 0.66, 0.59 | 831, 885, 854 | Kept, for memory |
| The short GIL interval | 1.67, 0.72, 0.65 | 735, 730, 751 | Kept: beside a saturated loop, a thread's 300 system calls took up to 0.024 s instead of up to 3.7 s |
| The collector's threshold in front ends | 1.12, 0.73, 0.71 | 751, 743, 716 | Kept: 100,000 requests on 20,000 connections took 1.3 to 1.5 s instead of 1.4 to 2.1 s |

## Watches that expired together

Watches first lasted 20 to 22 s. With a million sites and a paused aggregator, they all expired while
the nodes still computed, and 90,000 calls stalled each state process for seconds. They now last 24 to
40 s, and a front end releases 1,024 a second unless the watched node has failed.

## The same sites for each core, on one machine

These runs are on a shared Intel Xeon machine without a tunnel, with `benchmarks/recovery.py --outage 5`.
A connection with three requests costs a front end 5.25 ms there, and about 87% of a saturated front end's
time is in handshakes. That puts the limit at about 210 handshakes a second for each core.

At four times the fleet, the last sites waited behind others' standby connections, which began 30 s after
the failure. A site now opens no optional connection for 60 s after a shed handshake. Pacing under a CPU
shortage ([receipt-latency.md](receipt-latency.md)) ran together with that change. The front end's share
of its core rose from 0.85 to 0.92.

| Seconds from the restart to the last blend | Before | After |
|---|---|---|
| 12,000 sites on 3 x 1 core, like 48,000 on 3 x 4 | 63, 63, 67 | 36, 38, 32 |
| Of these, sites that missed the next round | 151, 37, 448 | 0, 0, 0 |
| 6,000 sites with full uploads on 3 x 2 cores | 12.8, 17.7, 14.6 | 10.4, 12.6, 11.9 |

The first pair of the larger fleet had even traffic, and its histories were not checked.

**The 70% are still missed.** The limit is 19 s, so the last site is served at 50% to 60% of it. While
they only make handshakes, the nodes reach 80% to 85%. The rest is 2 s of start, about 6 s in which the one
core loads and computes the round, and 5 s of the last backoffs. Shorter backoffs would add shed attempts,
which already saturated the 13 driver cores, and were not tried.

These are single runs, and their histories were not checked:

| Case | Result |
|---|---|
| A node paused at the close: 25,000 SDK sites with typical uploads, 3 x 2 cores | p99 4.9 s, last 5.1 s |
| The same with plain clients | p99 17 s, last 20 s |
| 8,000 sites with `mixed` uploads in bursts on 3 x 1 core, all down for 15 s | Last blend 32 s after the restart |

The first two do not show the targets at 100,000 sites, where each state process has four times the
sites and still one GIL. The third has only one of the audit's faults.

A site without a standby now connects to one after 2 to 2.9 s of silence, instead of 2 to 7.5 s. That was
not timed. Within 30 s of another failure, or 60 s of a shed handshake, it still waits 5 to 40 s.
