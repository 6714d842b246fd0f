# Where the time goes at full size

## The questions

1. With 400,000 sites on three nodes of 4 cores, the blend arrives 19.5 s after the close (p99), and the target is 10 s.
   That run was not profiled. Do the nodes compute, send, use the disk or wait? It needs an idle machine of 32 cores.
2. The driver saturated its 20 cores during a restart of that fleet. How fast do the nodes themselves recover? It needs more cores
   for the driver than one machine has.
3. A million sites do not fit one machine. On six nodes of 8 cores, is the p99 within 20 s while one is paused, and does every site hold its blend
   within 60 s of a restart after a power loss?
4. For 0.4.1: with all the requests that real sites send, where do an ordinary close, a pause and a restart of 400,000 sites spend
   their time, before and after each large change? One idle machine of 32 cores answers that, and the development machine is busy.

## How the limit is counted

The limit is the least CPU time after the close, divided by the cores of the running nodes. It leaves out preparing the reference set,
every request, and the detection of a fault, so it is a lower bound for a node that starts at the close.

| For each site | Microseconds | Source |
|---|---|---|
| The kernel | 41 | [Its roofline](kernel-speed.md) for this fleet |
| Encrypting and sending 12 KB | 20 | An estimate: two copies and AES-GCM at about 3 GB/s each, and one system call with its packets |
| After a restart, one handshake | 288, or 2,272 with P-384 | [OpenSSL alone, in memory](handshake-cost.md) |

`python -m benchmarks.fleet_load` prints each table below. The phases of nodes come from their logs, those of sites from the driver's records, and
the nodes' time from `/proc`, twice a second. `--profile` adds perf and py-spy.

## The first table: b5916678

**One run** on an idle 32-core AMD EPYC virtual machine, with the profilers attached to one node. Every check passed, and the driver's lag stayed below 80 ms.

```sh
python -m benchmarks.fleet_load --cores-per-node 4 --sites 400000 --interval 240 --rounds 1 --upload-window 0.995 \
    --output DIR --profile=-60:15 --profile=0:16
```

**The last blend arrived 25.7 s after the close, and the limit is 2.0 s** (400,000 sites x 61 microseconds / 12 cores).

| Phase, in seconds from the close | Of | Half | 90% | Last |
|---|---|---|---|---|
| Uploads | Receipts | -120.1 | -24.7 | -0.9 |
| Close seen | Nodes | 0.16 | 0.18 | 0.18 |
| Load | Nodes | 0.4 | 0.9 | 0.9 |
| Prepare | Nodes | 3.7 | 4.1 | 4.1 |
| Plan | Nodes | 6.1 | 6.7 | 6.7 |
| Tiles | Nodes | 25.1 | 25.6 | 25.6 |
| Delivery | Sites | 15.7 | 23.0 | 25.7 |

A single upload took 0.29 s (p50) and 1.13 s (p99) to its receipt. A blend's p99 was 25.2 s.

Up to the 90%, each node's cores were 70% to 72% in user mode, 20% to 21% in the kernel, 4% to 5% in interrupts, 4% to 5% idle, and never waiting for the disk.
The three sent 207 MB/s together. These are the means of the nodes, which had 92 core-seconds each:

| Seconds | User | System | Run queue, summed over threads |
|---|---|---|---|
| 24 front ends | 32.5 | 12.1 | 356 |
| Compute process | 25.4 | 8.8 | 38 |
| State process | 4.8 | 0.7 | 8 |
| Storage process | 1.7 | 0.7 | 5 |
| etcd | 0.6 | 0.3 | 4 |

**Why the last were last.** No node was slow, and no site waited for another: the three nodes finished within 0.5 s, and delivered 22,000 blends a second from
second 8 to the end. The last sites were those of the last tiles. So the machines are busy, and each needs less to do:

- **The front ends took half of the CPU time,** 370 microseconds for each blend, and left the compute threads 1.6 of 4 cores.
- **From second 1 to 6, before any blend existed, they used 2 to 3 cores** on 405,000 watches, which each site sends when its blend is late.
  So lateness causes work that causes lateness. Preparing and planning took 5.8 s, against 1.6 s [alone](compute-process.md#the-roofline).
- A tenth of the node's samples cleared new pages, for the board, the tiles and the held requests.
- Before the close, 1,900 uploads a second kept the nodes 98% busy: 6.8 ms for each site, of which the front ends took 5.1. By library, that was Python 41%,
  Linux 23% and OpenSSL 20%. A site made 2.4 handshakes and 6.2 GET requests.

## The next round's uploads: 9a65cc98

That run ended with its close. In the next, three rounds of 200 s followed each other, so the next round's uploads ran during delivery, at three times the rate of a
default round. **One run**, with the profilers attached. It was stopped before its final checks, so its answers are unchecked.

| Fault at the close | Prepared and planned, s | Tiles done, s | Blend p50, p99, last, s | Cores of compute; of front ends | Receipt p99 of the next round |
|---|---|---|---|---|---|
| None | 7.3 | 38.9 | 20.1, 38.5, 74.9 | 1.3; 2.0 | 42 s |
| Pause | 9.2 | 48.0 | 31.6, 73.2, 113.7 | 1.3; 2.0 | 79 s |
| Kill, without a next round | 9.0 | 45.6 | 32.3, 73.1, 100.7 | 1.4; 2.0 | |

The nodes were 97% to 100% busy. Twenty-four front ends at niceness 8 outweighed four compute threads at niceness 1. Once the tiles took over 45 s, each late site polled a
second node, and the tail was those sites' handshakes. This led to [fewer shares for many front ends](delivery-path.md).

## A full restart: 696e13e4

**One run** with `--interval 180 --rounds 1 --fault restart`, the profilers, and [a lighter driver](load-driver.md#a-driver-that-a-restart-does-not-saturate).
The last blend came 103.6 s after the nodes' start, against a limit of 11.6 s. No answer was wrong, and 66% of the blends were late.

| Phase, in seconds from the start | Half | 90% | Last |
|---|---|---|---|
| Listening | 2.1 | 2.2 | 2.2 |
| Log read | 8.2 | 8.3 | 8.3 |
| Load | 24.1 | 24.3 | 24.3 |
| Prepare and plan | 27.1 | 27.1 | 27.1 |
| Tiles | 47.3 | 48.3 | 48.3 |
| A site's first handshake | 69.5 | 90.2 | 103.2 |
| Delivery | 70.1 | 90.5 | 103.6 |

So the earlier guess that the saturated driver hid a faster recovery was wrong. The nodes were 91% busy, and of a node's 362 core-seconds the front ends took 199, compute 67, the state
process 34 and storage 24. In the first 50 s, the front ends used 1.6 cores for few handshakes: they accepted and closed 2.2 million connections that they could not serve. This led to
[a shorter backlog](handshake-cost.md). Afterwards a site cost 1.4 ms for its handshake, poll and blend, which for 400,000 sites is 48 s of all 12 cores.

## Separate machines measure their network

The separate virtual machines reach each other through tunnels that run on their own cores. At 19,000 packets a second, a tunnel used one core, and
**it saturated at about 140,000 packets a second**, in and out together. That is less than a node needs in a storm, so these machines cannot answer the second question.

They showed another failure instead. With aea24dfc and 400,000 sites on three nodes of 4 cores, the tiles of an ordinary close took 44 s. At 45 s the late sites opened further
connections, the queue in front of each node grew beyond the 10 s that a site allows to connect, and **the fleet did not recover in the remaining 7 minutes**. It made up to 49,000 failed
attempts a second, and completed almost no handshake, while the nodes were up to 60% idle. A third of the sites missed the next round. No answer was wrong. That driver still hedged after timeouts.

The cause is that backoff ends at 15 s whatever the fleet's size, so the retries of 400,000 sites never fall below about 50,000 a second, with several packets each. A higher bound was rejected:
a machine without power also causes timeouts, so it would delay the blends after every power loss. A node's link must carry that rate, as any physical gigabit link does.

A million sites on six nodes (048b250c, one paused, stopped 50 s after the close) found two bugs that smaller runs had not:

| Bug | Evidence |
|---|---|
| Each front end added its epoll object to the event loop's again and again. Linux then visits every socket, under one mutex for the machine | 22% of all cores in `epoll_ctl` |
| The supervisor killed a child after 4 s of silence if a single look found it not runnable, which a starved process often is | 36 healthy front ends were killed within 45 s of the close |

## Hard traffic: 05f014d4

Each row is **one run** on its own 8-core machine: three nodes of one core, 50,000 sites, `--interval 100 --rounds 2 --upload-window 0.995 --overlap-seconds 60`.
That rate of 575 uploads a second saturates these nodes in the first round, in which up to 12% of the sites missed it. The table has the second round. No answer was wrong in any run.

| Case | Sites that missed the round | Tiles done, s | Blend p50, p99, s | What limits it |
|---|---|---|---|---|
| 37.5% reconnect | 0 | 5.7 | 6.6, 25.1 | Handshakes |
| No change | 0 | 14.2 | 15.7, 36.4 | A bug: a full front end accepted into its reserved descriptors, and could not open the board |
| Every upload new | 0 | 15.1 | 33.8, 42.0 | The same bug |
| 1,024 dimensions | 0 | 16.7 | 12.3, 20.1 | The kernel |
| 4,000 cohorts | 9,117 | 31.7 | 18.0, 42.4 | The kernel, which then delays the next uploads |
| All uploads in the last 10 s | 42,195 | | | CPU: 800 receipts a second. Hedges and their handshakes lower that from about 1,100 |
| All uploads in the last 3 s | 44,982 | | | The same |
| One disk of 500 operations and 40 MiB a second for all nodes, and a restart | 33,241 | 74.0 | 81.9, never | Each unchanged upload is read back on every aggregator. The first round, all new, lost only 445 sites |
| A restart | 0 | 14.7 | 35.4, 63.9 | CPU: handshakes, of which the next round's uploads take their share |
| The same with P-384 | 0 | 14.7 | 80.7, never | Handshakes |
| The same with plain clients | 0 | 16.8 | 32.8, 55.2 | They need one connection, and send no watch or hedge |
| A pause with plain clients | 0 | 10.1 | 10.2, 110.6 | Without a watch, a site leaves the paused node only when its poll times out |

Times of a restart count from the nodes' start, and "never" is beyond the 120 s that a run waited.

With ad9217ca and 40 ms between nodes on separate machines, a receipt took 0.55 s at the median instead of 0.1 to 0.2 s, and a pause gave a p50 of 15 s and a p99 of 82 s. The same commit had no
control run without the delay, so the delay's own share is unknown. A run with three faults in a row failed twice in the benchmark itself, once on a port that an outgoing connection had taken.

## A million sites

Three aggregators and three workers ran on separate AMD EPYC virtual machines of 8 cores, and the driver on 48 more, with `--interval 400 --rounds 1 --upload-window 0.995`.
Each column is **one run**. **Both targets were missed.** In both, every site got its receipts, no acknowledged upload was lost, and every check of an answer passed.

| | One node paused (ad9217ca), with `--overlap-seconds 60` | Power loss of all, 4 s after the close (840644eb) |
|---|---|---|
| Counted from | The close | The first node's start, 7 s after the loss |
| Limit | 1.5 s | 7.3 s |
| Log read: half of the nodes, last | | 19.6 s, 31.2 s |
| Loaded | 0.5 s, 4.4 s | 47.7 s, 55.0 s |
| Prepared and planned | 6.2 s, 7.8 s | 51.2 s, 57.5 s |
| Tiles | 29.9 s, 37.0 s | 78.3 s, 147.3 s |
| Delivery: half of the sites, 90%, last | 27.8 s, 65.8 s, 152.7 s; p99 112 s | Fewer than 40% within the 189 s that the run waited |
| Blends later than 60 s | 13% | 95% |
| Receipts before the close: p50, p99 | 0.53 s, 0.81 s | 0.54 s, 0.83 s |
| A node's cores up to the 90%: its processes, the tunnel and others, idle | 4.1, 2.1, 1.5 | 3.3, 2.1, 2.3 |
| The driver's lag: p99 | 0.06 s | 11.9 s |
| A node's peak memory | 16.6 GiB | 13.6 GiB |

Here the machines waited. Each tunnel's thread was at 92% to 100% of a core, up to 118,000 attempts a second failed, and the nodes lost the commit log repeatedly, because their own
calls queue behind the sites' packets. The last sites were those that needed a handshake: 0.84 for each of the last 10% during the pause, against 0.12 for any site.
So these figures are upper bounds, and **whether a million sites recover on a physical network is still unknown**. But after the power loss, no node had a blend before second 47, so even
a perfect network would probably not have met the 60 s.

A power loss under 240,000 sites on six such nodes also lost no acknowledged upload. Its driver was saturated, so its times say nothing.

## Faults at full size: 6d588787

400,000 sites on three nodes of 4 cores, on an idle 32-core AMD EPYC virtual machine whose memory had been touched once before. No profiler ran. Each column is **one run**, and
[Performance](../docs/performance.md#large-fleets) has the commands. The first two are successive closes with the next round's uploads, so they are harder than the first table's.

| Seconds: half, 90%, last | No fault | A node paused | Restart |
|---|---|---|---|
| **Last blend; limit** | **25.0; 2.0** | **66.0; 3.1** | **83.6; 11.6** |
| Uploads | -150, -31, -0.8 | -150, -31, -1.1 | -95, -23, -5.3 |
| Listening | | | 2.1, 2.1, 2.1 |
| Close seen | 0.2, 0.3, 0.3 | 0.2, 0.3, 0.3 | 9.0, 9.5, 9.5 |
| Load | 0.2, 0.3, 0.3 | -0.3, 0.2, 0.2 | 17.7, 20.4, 20.4 |
| Prepare | 2.5, 2.6, 2.6 | 1.4, 1.8, 1.8 | 18.8, 21.8, 21.8 |
| Plan | 3.4, 3.7, 3.7 | 3.7, 3.7, 3.7 | 19.3, 22.4, 22.4 |
| Tiles | 20.0, 23.0, 23.0 | 29.1, 30.4, 30.4 | 32.5, 36.9, 36.9 |
| A site's first handshake | | | 47.3, 65.6, 83.3 |
| Delivery | 13.0, 19.6, 25.0 | 16.7, 32.9, 66.0 | 50.4, 66.5, 83.6 |
| One upload of that round: p50, p99 | 0.53, 0.95 | 0.52, 18.6 | 0.43, 0.93 |
| One handshake before a blend: p50, p99 | 0.23, 8.8 | 0.20, 8.0 | 2.5, 9.7 |
| Cores up to the 90%: user, kernel, interrupts, idle, disk | 72, 15, 8, 1, 0% | 78, 13, 8, 1, 0% | 73, 15, 4, 8, 0% |
| A node's core-seconds: front ends, compute, state, storage | 34, 32, 5, 3 | 62, 49, 12, 4 | 146, 53, 26, 14 |
| The driver's lag: p99 | 0.02 | 0.002 | 1.9 |

Against the second table, the p99 fell from 38.5 to 22.8 s, and from 73.2 to 36.1 s with a pause, but its rounds were shorter and a profiler ran. The restart fell from 103.6 to 83.6 s.

**Why the last were last.** Without a fault, the last node owned 11% more sites than the first, and its tiles took 3.5 s longer. During the pause, the last 10% had 2.8 times as many failed attempts as the
mean site, and 3.5 times as many handshakes; after second 40 about 1,300 sites were left, and after second 46 the nodes were half idle. After the restart, a blend followed its site's first handshake within a second at the 90%, and the last 17 s
were mostly backoff, with 1.7 to 3.3 cores idle.

## Three runs without a fault: fa35f7f7

These are the runs of [the comparison with 0.3.1](release-comparison-0.4.0.md#a-round-of-400000-sites), with rounds of 340 s, on a machine with AVX2 only.

| Seconds: half, 90%, last | First | Second | Third |
|---|---|---|---|
| **Last blend; limit** | **15.2; 2.0** | **17.0; 2.0** | **31.8; 2.0** |
| Close seen | 0.1, 0.2, 0.2 | 0.2, 0.2, 0.2 | 0.3, 0.3, 0.3 |
| Prepare | 1.1, 1.2, 1.2 | 1.3, 1.5, 1.5 | 2.2, 2.3, 2.3 |
| Plan | 1.7, 1.8, 1.8 | 1.9, 2.4, 2.4 | 2.9, 3.3, 3.3 |
| Tiles | 13.7, 14.9, 14.9 | 15.8, 16.6, 16.6 | 25.8, 27.8, 27.8 |
| Delivery | 8.7, 13.5, 15.2 | 9.1, 14.6, 17.0 | 15.8, 27.1, 31.8 |
| Cores up to the 90%: user, kernel, interrupts, idle, steal | 83, 10, 5, 2, 0% | 84, 10, 5, 1, 0% | 59, 8, 6, 1, 27% |
| A node's core-seconds: front ends, compute, state, storage | 23, 25, 3, 2 | 25, 26, 3, 3 | 37, 37, 5, 4 |

In the first two, the last sites were those of the last tiles. They are a third faster than the run above. The machine, the interval and a few commits differ, and which of those matters is unknown.

## A reconnection and a kill: 3dbd03f9

**One run** with `--interval 300 --rounds 2 --fault reconnect kill --overlap-seconds 60`, on a machine with AVX2 only. No site missed a round, and no answer was wrong.

| Seconds: half, 90%, last | 37.5% reconnect | A node killed |
|---|---|---|
| Plan | 2.7, 5.5, 5.5 | 3.3, 4.0, 4.0 |
| Tiles | 17.7, 22.5, 22.5 | 24.9, 25.3, 25.3 |
| Delivery | 15.8, 43.6, 59.6; p99 51.8 | 15.5, 28.8, 65.9; p99 42.5, and 12 sites over 60 |
| Handshakes before its blend: a site of the last 10%, any site | 1.12, 0.41 | 0.96, 0.11 |
| Receipt p99 of the next round | 26.7, over all of it | 34.7, over its first 60 s |
| The driver's lag: p99 | 1.4 | 0.6 |

In both, the last sites needed a handshake, and came long after the tiles. After the kill, no core was idle for 40 s. The run had 1.3 million refused connections, 785,000 timeouts and 396,000 shed handshakes.

## What stands in the way

- **The nodes are busy, at 8 to 16 times the limit.** With 6d588787, a site costs 270 microseconds in the compute process against 41, and 280 in the front ends against 20, which includes its watch and the next round's uploads.
  Even without any front end, the tiles would need 8 s of 4 cores. So 10 s needs both a kernel at its speed on a quiet core, 130 microseconds, and front ends at half of their cost.
- **Niceness gives the compute threads only 1.6 of 4 cores,** although they are runnable for twice as long as they run. The front ends take 1.7.
- **A restart needs 240 core-seconds of each node up to the 90%,** which is the whole 60 s of 4 cores. At its best, the fleet connected 10,000 sites a second. In the first 25 s, no node had many blends, and 0.7 cores were idle.

## Version 0.4.1

400,000 sites ran on three nodes of 4 cores, on idle 32-core AMD EPYC virtual machines. The first table is from before any change, with the lighter driver. In the others, the driver [sends what agents
send](load-driver.md#the-driver-was-easier-than-real-sites), which is harder: 0.4.0 then needs 116 s for the restart instead of 84. [Performance](../docs/performance.md#large-fleets) has the commands.

**Before: 874798d7,** in three successive rounds of 200 s with profilers. The paused node stayed paused until the restart, so few sites knew it then.

| Seconds: half, 90%, last | No fault | A node paused | Restart |
|---|---|---|---|
| **Last blend; limit** | **14.7; 2.0** | **46.3; 3.1** | **111.4; 11.6** |
| Plan | 2.1, 2.5, 2.5 | 3.4, 4.0, 4.0 | 18.6, 21.8, 21.8 |
| Tiles | 14.2, 14.3, 14.3 | 22.0, 22.5, 22.5 | 32.1, 32.8, 32.8 |
| Delivery | 8.2, 13.1, 14.7 | 12.6, 23.5, 46.3 | 61.8, 89.6, 111.4 |
| Cores up to the 90%: user, kernel, interrupts, idle | 76, 15, 6, 2% | 76, 13, 8, 2% | 66, 12, 4, 14% |
| A node's core-seconds: front ends, compute, state, storage | 23, 23, 3, 1 | 43, 37, 7, 3 | 179, 56, 37, 19 |

**Version 0.4.0 against 0.4.1,** each with its own sites. A column is one run, and the median one for the restart. That ran 1bf859d6, whose nodes loaded their own checkpoint about 0.5 s sooner. The others ran 15e233a6.

| Seconds: half, 90%, last | No fault: 0.4.0 | 0.4.1 | Paused: 0.4.0 | 0.4.1 | Restart: 0.4.0 | 0.4.1 |
|---|---|---|---|---|---|---|
| **Last blend** | **23.2** | **12.1** | **42.6** | **33.4** | **115.5** | **67.2** |
| Close seen | 0.1, 0.1, 0.1 | 0.1, 0.2, 0.2 | 0.2, 0.3, 0.3 | 0.2, 0.3, 0.3 | 15.3, 15.5, 15.5 | 7.1, 7.6, 7.6 |
| Plan | 3.1, 3.2, 3.2 | 1.6, 1.8, 1.8 | 3.3, 3.6, 3.6 | 2.1, 2.1, 2.1 | 27.9, 28.0, 28.0 | 14.7, 15.1, 15.1 |
| Tiles | 16.4, 17.3, 17.3 | 11.0, 11.9, 11.9 | 23.5, 23.6, 23.6 | 17.0, 19.1, 19.1 | 43.4, 47.3, 47.3 | 26.5, 28.3, 28.3 |
| Delivery | 12.1, 18.6, 23.2 | 6.4, 10.6, 12.1 | 14.7, 26.9, 42.6 | 8.6, 18.4, 33.4 | 58.8, 89.4, 115.5 | 36.2, 56.3, 67.2 |
| Cores up to the 90%: user, kernel, interrupts, idle | 74, 16, 8, 1% | 72, 12, 8, 7% | 72, 14, 11, 1% | 75, 12, 9, 4% | 81, 14, 4, 2% | 79, 14, 5, 2% |
| A node's core-seconds: front ends, compute, state, storage | | 16, 18, 3, 1 | | 34, 28, 6, 2 | 231, 57, 39, 19 | 141, 41, 23, 12 |

**Why the last were last.** Without a fault, they were in the last tiles. During the pause, the last 10% needed three times as many handshakes as the mean site, and the nodes were mostly idle from second 24 on.
After the restart, the cores were full until second 60, and a blend followed its site's only handshake within a second.

| Case | Target | 0.4.0 | 0.4.1 | What stands in the way |
|---|---|---|---|---|
| Restart, 400,000 sites: last blend | 60 s | 115.5, over 125, 111.4 | 67.0, 67.2, 94.1 (16% steal) | A site costs the front ends 1.2 ms, with shedding and the next round's requests. [OpenSSL's part](listener-steps.md#what-failed) cannot be changed from Python. Not tried: a shorter backlog, to shed less |
| Restart, 120,000 sites: last blend | 20 s | 52.2, 43.6, 41.5 | 27.3, 30.2, 26.9 | The p99 is 17 to 19 s, and the nodes idle after that. The last sites probably wait out a timeout and a backoff, after Linux has dropped their attempts |
| Paused: p99, last | 20 s, 60 s | 31.7, 42.6 | 25.0, 35.8 (1bf859d6); 20.3, 33.4 | The tiles of 200,000 sites, on the 1.5 cores that the front ends leave |
| No fault: p99 | 10 s | 20.7 | 14.2 (1bf859d6); 11.8 | A site takes 150 microseconds in the compute process and 130 in the front ends, a third of that in Linux. [No early work survives](job-start.md#what-a-late-upload-leaves) uploads until the close |
| Receipt p99 meanwhile | 2 s | 15.6 | 2.4 (1bf859d6); 2.2 | Not isolated. A receipt waits for paced reads and commits, 0.4 s at the median even before the close |
| 4,000 sites: p99 | No worse | 0.40 | 0.39 | Met |

With sites of 0.4.0, the new nodes gave a p99 of 15.8 s without a fault, and of 32.8 s with a pause. Those receipts had a p99 of 23 s. Their restart was run only early, on 9ffa283a, and took 81 s.
One run of 693b15b3 lost 37% of its CPU time to the host. A quarter of the sites then missed the first round, which needs nearly all of the remaining time.

### After the fixes of the SDK's failover

The same restart of 400,000 sites, in three alternating runs. Each commit ran its own driver, which follows its SDK.

| Commit | p99 | Last blend | Sites later than 60 s |
|---|---|---|---|
| e3a779fd | 56.1, 57.1, 55.8 | 69.6, 68.0, 67.0 | 91, 139, 72 |
| 74b6eb53 | 54.5, 56.7, 56.6 | 60.7, 63.2, 61.8 | 3, 22, 4 |

With 120,000 sites and an outage of 15 s, the last blend took 27.7, 30.0 and 28.8 s before, and 20.0, 20.9 and 20.2 s after. The p99 stayed at 18 to 20 s.
With 4,000 sites and no fault, the median p99 of nine rounds was 0.38 s before and 0.41 s after, within ranges of 0.34 to 0.49 s and 0.35 to 0.47 s.

The gain is in the tail alone, and was not isolated. It fits sites that [leave a dead connection sooner](bugs/bug-site-waits-on-dead-connection.md). Two sites missed the round before the restart in every run.
The p99 is still the front ends' CPU time, so the 60 s stay missed.

`test_sdk_sites_replace_a_failed_owner_on_open_connections` passes with both commits' code at three cores a cluster. At 1.25 cores, two and three of its four cases failed, with 45 to 65 new connections against a limit of 25.
Sites probably lack their standby connection then. That was not confirmed.

## The missed targets

These are of 0.4.0, on three nodes of 4 cores, unless stated. [Performance](../docs/performance.md) has the ranges.

| Case | Target | Measured (runs) | Roofline | Remaining bottleneck | What was tried |
|---|---|---|---|---|---|
| 400,000 sites, close to blend p99 | 10 s | 16.6 s (3) | [2.0 s](#how-the-limit-is-counted) | [Compute and front ends each take half of the cores](#what-stands-in-the-way) | [A compute process](compute-process.md), [cheaper delivery and niceness](delivery-path.md) |
| A node paused; killed; 37.5% reconnect | 20 s | 36; 43; 52 s (1 each) | [3.1 s on two nodes](#faults-at-full-size-6d588787) | [The tiles on 8 cores, and then handshakes](#a-reconnection-and-a-kill-3dbd03f9) | [Held watches](delivery-path.md#a-failed-nodes-watches) |
| Last blend after a full restart | 60 s | 84 s (1) | [11.6 s](#how-the-limit-is-counted) | [1.4 ms a site for its handshake, poll and blend](restart-handshakes.md#what-stands-in-the-way) | [Reservations and a short backlog](restart-handshakes.md), [cheaper handshakes](handshake-cost.md) |
| CPU time for each site and round | 3 ms | 3.5 and 3.7 ms steady (2), 4.9 ms in a first round (3) | [A bare server: 1.4 ms for a first round's handshakes, and 34 to 171 us a poll](front-end-cost.md#the-roofline) | [Front ends: OpenSSL, wakeups and Python](front-end-cost.md#what-stands-in-the-way) | [Front-end changes](front-end-cost.md#what-changed), [batched polls](delivery-path.md#what-each-change-gains) |
| A node's memory | 8 GiB | 9.1 GiB (3), 10.7 GiB after a kill (1) | [14.5 KiB a connection](front-end-cost.md#the-roofline) | [OpenSSL's buffers](front-end-cost.md#what-stands-in-the-way), and 3 to 5 GiB in the compute process | [From 19.4 to 17.5 KiB](front-end-cost.md#what-changed), [state in arrays](state-in-arrays.md) |
| New uploads a second, at a p99 of 0.5 s | 16,000 | 10,800 (3), one at that p99 | [98 to 135 us an upload](storage-process.md#the-roofline) | [763 us: Python in the front ends, and the storage process's event loop](upload-path.md#what-stands-in-the-way) | [A storage process](storage-process.md), [shared memory and direct I/O](upload-path.md#what-each-change-gained) |
| Unchanged uploads a second | 20,000 | 14,270 (3) | [76 us more for reads and hashes](storage-process.md#the-roofline) | [The same, and the read](upload-path.md#what-stands-in-the-way) | The same |
| Kernel, 4,000 typical uploads | 0.45 s | 0.54 s with AVX2 (3); 0.42 to 0.52 s with AVX-512 | [0.15 s with AVX-512](kernel-speed.md#roofline) | [A quarter is products, and the rest is spread thinly](kernel-speed.md#sixth-attempt-what-remains-is-spread-thinly) | [Six attempts](kernel-speed.md) |
| 4,000 sites, p99, in no more memory | 0.3 s | 0.33 s, in 8% more (3) | 0.02 s, [counted as above](#how-the-limit-is-counted) | Not profiled at this size. [Two more processes](storage-process.md#costs) take memory | [A compute process](compute-process.md#measurements), [faster receipts](upload-path.md#the-slowest-receipt-of-a-round) |
| Cold start of a million, twelve nodes | 25 s | 36 s (3) | [About 19 s before the tiles, with the older state machine](cold-start.md#each-change) | [A worker's start and tiles alone take 28 s](cold-start.md#with-the-storage-and-compute-processes) | [Read-ahead, one pass and a preload](cold-start.md) |
| A restart under SDK sites, nodes of one core | 1.4 times the handshakes' limit | 1.7 and 1.8 times in the better two of 3 | [The highest rate of blends](restart-handshakes.md#results) | [5 to 7 s until the first blend](restart-handshakes.md#results) | [Waiting instead of backoff](handshake-cost.md#waiting-instead-of-backing-off) |
| A million on six machines: p99 in a pause; last blend after a power loss | 20 s; 60 s | 112 s; 95% late (1 each) | [1.5 s; 7.3 s](#a-million-sites) | [The machines' network, and 47 s of loading](#a-million-sites) | [Two fixes, and a rejected longer backoff](#separate-machines-measure-their-network) |
