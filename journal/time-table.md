# Where the time goes at full size

## The questions

1. With 400,000 sites on three nodes of 4 cores, the blend arrives 19.5 s after the close (p99), and the target is 10 s.
   That run was not profiled. Do the nodes compute, send, use the disk or wait? It needs an idle machine of 32 cores.
2. The driver saturated its 20 cores during a restart of that fleet. How fast do the nodes themselves recover? It needs more cores
   for the driver than one machine has.
3. A million sites do not fit one machine. On six nodes of 8 cores, is the p99 within 20 s while one is paused, and does every site hold its blend
   within 60 s of a restart after a power loss?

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
