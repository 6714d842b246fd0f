# Front ends and one state process

Parts of this entry are superseded by [recovery.md](recovery.md) and
[site-connections.md](site-connections.md).

## Problem

One event loop did TLS, HTTP, validation, replication, catch-up, heartbeats and the close. Open-loop,
three nodes of 4 cores took 3,800 uploads a second, and 1,650 once 6,000 were offered. After a power
cut under 12,000 plain clients, replaying the log took 45 to 70 s, behind the clients' retries.

"Idle machine" below is a 32-core virtual machine with three nodes pinned to 4 cores each. "Separate
machines" are 4-core virtual machines on a tunnelled network. Both prefer P-384, so a handshake
costs a node about 5 ms.

## Where to cut

| Option | For | Against |
|---|---|---|
| Each front end has a segment, a replication stream and a copy of the receipts | The design study reached 12,400 to 16,300 a second on 2-core nodes, without etcd | A new disk layout and node protocol. Log entries and fsyncs multiply by the front ends. Rate limits and metrics need merging. Not built |
| **Front ends hold no state; the state process decides, stores and replicates** | Disk and wire formats stay. One batch for each node. Tokens, limits and metrics are exact. A front end's memory does not grow with the fleet | Every upload's bytes cross one loop on each aggregator |

The second was built. Its limit is the one predicted, but lower: the estimate was 45 us of the state
loop for each upload, and the measurement is about 110 us of the state process.

| Idle machine, three alternating runs | Receipts a second |
|---|---|
| `89680d0` | 2,905 (2,310 to 2,910) |
| `7f70cfb` | 3,793 (1,752 to 3,803) |
| Front ends, with a fixed queue of 512 | 9,019 (8,777 to 10,253) |
| With the admission rule below, and uploads decoded only if they count | 9,637 (8,657 to 9,884) |

Smaller choices, made by reasoning and not measured by themselves:

- **httptools, not aiohttp,** in a front end: the study released a poll in 40 us against 115. Admin
  routes are proxied to aiohttp in the state process, where their data is.
- **One inherited socket, not `SO_REUSEPORT`.** With a socket for each process, a paused front end
  still gets its share of new connections, and a second node could bind the port unnoticed.
- **No task for each call** in the state process. Calls that wait for one log read share a task.
- A receipt lookup still reads the log. Answered locally, it returned a receipt that another node
  had already reported as expired.

## Roofline

| Limit | Measured | Full uploads a second |
|---|---|---|
| Idle machine: the state process | 110 us an upload, one GIL | 9,000 to 10,000 |
| Idle machine: all 12 cores | 370 us in a front end, and 3 x 135 us in state processes and etcd | 15,500 |
| Separate machines: plain TCP, all to all | 100 to 146 MB/s into a node | 4,700 |
| Separate machines: synchronous 2 MB writes | 158 MB/s | 7,400 |

On separate machines, one run each, three nodes took 3,368 a second (`7f70cfb`: 2,296), and 4,010
with six workers. That is 72% and 85% of the slowest link.

At saturation, the state loop spent about 25% on TLS and sockets for replication, 12% on copies in
aiohttp and MessagePack, 15% decoding and freeing uploads, 8% on tokens and dispatch, and 7% applying
the log. Decoding only the effective uploads should have been worth most of that 15%, and the
throughput did not move beyond its range. The next step is the first option's replication stream.

## Overload

With a fixed queue of 512 for each front end, clients ran out of idle connections and opened 3,500
new ones in 5 s. Handshakes doubled the front ends' time, and the median refusal took 100 to 250 ms.

A queue cut to 100 ms refused 6% of a load that the node could carry. The rule now cuts to 250 ms
beyond the shortest recent commit, and only after half a second, so that a burst, an election or a
slow link refuses nothing. At 12,000 offered, clients then opened 20 to 31 connections, and the
median refusal took 1.2 ms.

## A restart under load

12,000 plain clients, every node cut at a close and started 15 s later. One run of each row. The
clients time out after 3 s and use all three nodes, so they need 36,000 handshakes: 16 s of all 12
cores. Seconds from the restart:

| Change | Log replayed | Round loaded in | Blends: median, last |
|---|---|---|---|
| Front ends alone, separate machines | 8 | 15 | 43, 70 |
| Scan in blocks, holding the GIL; refuse sites while loading; keep an old round prepared | 8 | 4 to 7 | 19, 39 |
| The same, newest connection first | 8 | 4 to 7 | 30, 51 |
| Oldest first again; previous round kept in memory; **idle machine** | | | 16, 21 |

The split alone did not fix it, which was the wrong guess. It made the replay take 2 to 3 s, after
5 s of process start. But the segment scan released the GIL three times for each record, and waited
for it behind a busy loop. Then the next round closed, and each batch of late sites loaded and
prepared the old round again, on one thread. The three fixes were measured only together.

Newest-first is the usual cure for a queue of clients that time out. It halved the timeouts, and was
still worse. The likely cause is that sites that already had their blend opened their next
connections ahead of those that had none. It is in commit `de9e612`. The last row's two other
changes were not run on separate machines.

## The storm, the burst and memory

**The storm is long, and does not hang.** On nodes of 2 cores on a busy machine it took 490 s: 50 to
start, 130 for the 49 early rounds, 120 for the two measured ones, 36 for receipt lookups and 153 for
the check. The idle runs skipped the recomputation of blends, kept every other check, and took 207 to
237 s. The figures of `7f70cfb` are earlier ones, not alternated with these.

| Plain clients, p99 | Live acknowledgement | Reconnect to a current receipt |
|---|---|---|
| Target | 50 ms | 2 s |
| `7f70cfb` | 0.4 s | 17 s; 51 s with a kill |
| Idle machine, three runs | 31, 33, 36 ms | 0.87, 0.65, 0.87 s |
| 2 cores a node, busy machine, one run | 471 ms | 7.2 s |
| The same, less busy, the leader killed | 172 ms | 4.4 s |

The run with the kill is the faster of the last two, so the machine's load decided them, and they
show only that every check passes. The kill was not timed on the idle machine.

**The burst.** The sites send 5,979 uploads a round, so that many receipts mean that none missed. A
round's site count does not show it: a site that misses one round is counted in the next. With 80% of
the sites between 2 s and 250 ms before the close, the third to fifth rounds of three idle runs all
had 5,979, and the measured rounds had no refusal. The first round had 1,918, 3,040 and 2,645 of the
4,000 sites. The likely cause is the handshakes, which were not profiled. With 90% in one second
(`--interval 5`), the first round had 586 to 743 sites, and the third still had only 5,912 to 5,966
receipts. Those runs were too short to tell a miss from the first round's carry-over.

**Memory does not return after an overload.** PSS in MiB after each phase of 30 s, on nodes of 2
cores, as the range over the nodes. One run of each row, with the overload in bold.

| Offered a second | Phase 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| 500 throughout | 543 to 561 | 627 to 637 | 695 to 710 | 749 to 770 | |
| 20,000 in phase 2 | 546 to 574 | **832 to 920** | 845 to 947 | 815 to 915 | |
| 20,000 in phase 1 | **809 to 882** | 826 to 895 | 836 to 901 | 851 to 905 | 910 to 943 |

A new cluster grows by about 70 MiB a phase without any overload, so "normal" is not the first
phase's figure. The excess shrinks from about 250 MiB to about 110 because the control catches up,
which suggests that freed memory is reused and not returned. Neither the level at which the control
stops nor the process that holds the excess was measured.

**Against Flower,** three idle runs gave 4.6 to 4.8 times with typical uploads and 4.4 to 4.5 with
full ones, up from 3.5. The target of 8 is missed. It needs a round of 0.23 s, and the part after the
last upload alone takes 0.20 to 0.25 s. That part was not profiled.

## What still earns its place

Three nodes of 2 cores on a busy machine, 4,500 uploads a second, four alternating runs. Medians.

| Without | Node CPU (s) | p50 (ms) | p99 (ms) | PSS (MiB) |
|---|---|---|---|---|
| Nothing | 8.7 (8.0 to 9.3) | 78 | 500 | 371 |
| `mallopt` | 8.7 | 68 | 437 | 369 |
| The collector's threshold | 8.7 | 81 | 511 | 371 |
| The short GIL interval | 8.8 | 68 | 445 | 371 |
| aiofastnet, in the front ends | 8.4 | 108 | 570 | 395 |
| Releasing the page cache | 8.5 | 90 | 878 | 380 |

The first three gain nothing that this load can show. They were introduced for the close, which it
does not include, and stay until that is measured. aiofastnet saves about 50 KB a connection. The
accept loop now also balances the front ends, and paces handshakes in a flood. Two noisy runs without
the pacing gave 4,518 and 3,966 uploads a second, against 5,775 and 4,906.
