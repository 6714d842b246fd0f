# The audit of 0.4.0

All runs were on one 32-core machine, which other tests shared. Each node had its own network namespace. The first sections
describe runs on 18 cores, before the data path was rewritten. [The last one](#after-the-rewrite-of-the-data-path) repeats the audit.

## Recorded loads

The load and the checker are those of [the last audit](promise-audit-0.3.1.md). The checker imports nothing of protoblend,
and again caught 16 of 16 records that were corrupted on purpose. Random faults are kills, pauses, cuts, emptied disks and
full restarts. The upgrades began on 0.3.1 (`a183d6f6`) and had such faults between their steps. Half of their SDK sites
stayed on 0.3.1.

| Run | Commit | Requests | Fault episodes | Slowest blend | Load average |
|---|---|---|---|---|---|
| Random faults, 3 aggregators and 2 workers | `b4171ef2` | 127,730 | 34 | 13.7 s | 67 |
| Upgrade of 3 nodes; all killed at the rise to level 5 | `b4171ef2` | 90,556 | 40 | 13.7 s | 54 |
| Slow nodes, severe | `b4171ef2` | 116,880 | 18 | 18.3 s | 50 |
| Slow nodes, mild and intermittent | `b4171ef2` | 65,958 | 9 | 16.0 s | 50 |
| 4,000 sites, 1,500 reconnecting; a killed leader, then a thin link | `15ba8bce` and both fixes | 248,285 | 2 | 18.8 s | 60 |
| Upgrade of 5 nodes; one cut off across the rise | `7d3ac898` | 96,390 | 30 | 11.7 s | 51 |
| Slow nodes, 5 aggregators | `7d3ac898` | 53,696 | 4 | 3.5 s | 66 |
| Upgrade of 3 nodes; one paused until the rise | `417df3fc` | 63,147 | 24 | 12.1 s | 80 |
| Random faults, 5 aggregators | `417df3fc` | 86,290 | 23 | 8.9 s | 87 |
| One node: kills, stops and pauses | `417df3fc` | 26,459 | 8 | 4.2 s | 77 |

All four promises held for 162,673 acknowledged uploads, in 975,391 requests and 192 fault episodes. A blend's time counts
only while a majority was reachable. The last three runs came after the fixes below.

One more run on one node is not counted: its random faults deleted the only disk, which no promise covers. The node refused
to start, and said why. The run was repeated with process faults only.

## Slow nodes

Packets were delayed between TUN devices, and bandwidth was limited with `tbf`. Flushes were delayed with `strace`, and CPU
time was taken by pauses or by busy processes. Each node got ten probes a second, each a read of the round and an upload.
Without a fault, their median was 18 to 38 ms. The figures are those of the other nodes, from 10 s after the onset.

| One node | Cases | Median | Load average |
|---|---|---|---|
| Leader: 0.1 to 2 s of delay, in one direction or both; 0.3 to 3 Mbit/s; flushes of 0.05 to 3 s; 10% of the CPU time, or a core shared with 8 or 30 | 16 | 13 to 43 ms | 21 to 74 |
| Leader: slow for 1 to 2 s at a time, a quarter to a third of the time | 4 | 21 to 40 ms | 38 to 52 |
| Follower: link, bandwidth, disk or CPU | 5 | 16 to 23 ms | 43 to 56 |
| Leader: 10 ms of delay, or flushes of 15 ms. It stayed, as documented | 2 | 64 and 45 ms | 47 |
| Leader: 150 ms of delay for 0.5 s in every 4.5 s. **It stayed** | 1 | 37 ms, but 228 ms at the 90th percentile | 60 |

No probe failed from 10 s on. In the first three rows, the median of each second was below 0.2 s after at most 6 s. The last
row misses the aim of the usual speed: such bursts never fill 7 of 16 samples.

With 40 ms between all nodes, on 3 and on 5, and with flushes of 0.1 s everywhere, the leader stayed and no member was
restarted. With 4,000 sites, a leader at 4 Mbit/s was replaced after 3 s. The median was then 113 ms, at a load average of 72.
It ranged from 0.03 to 1.8 s without a fault, so that run cannot show the usual speed.

## Clocks, copies and names

| Test | Result |
|---|---|
| 14 rounds of 16 s with `faketime`: wrong, differing, stepped and corrected clocks, with restarts | Steps alone moved no close. A step [while a majority rebooted](close-rule.md) closed one round 2 s early. A backward step while all rebooted started the timer again, 8 s late. The round after the early close, with a step back while nodes were still starting, closed about 4 s late; the cause was not isolated |
| One clock at 1.6 times its rate, and a restart of another node | **A round of 20 s closed after 13.5 s.** [Fixed](close-rule.md): 19.9 s |
| `chown -R` and `chmod -R` while another node is down | The disk stays intact, and the cluster serves |
| Restores with `tar`, into an empty directory, or of a copy 1.5 s old with `cp -a` or `rsync` | Noticed; no receipt lost |
| `cp -a` of a copy from the node's last second into the existing files | **Lost a receipt**, which 0.3.1 did not. [Fixed](disk-guard.md#that-second-lost-a-receipt), also for `rsync` |
| The same with `rsync --delete` | **Loses a receipt**, as `rsync` does with 0.3.1. Open |
| A name in `listen_host`, also with loopback and IPv6 addresses beside the right one | Works on 1 and 3 nodes. An invalid name or a foreign address stops the node with its cause |

A reboot was simulated by deleting `round-timer`.

## Not checked

- The restart of a slow leader's member: a transfer or an election always came first.
- Slow nodes during an upgrade, a disk with low throughput, and etcd on a disk of its own.
- A name whose lookup times out, file systems without birth times, real reboots and power failures.
- `Site` and the agent, backups, certificates, adding and removing nodes, 7 aggregators, and separate machines.

## After the rewrite of the data path

The same load ran on 22 cores, at load averages of 19 to 90, with rounds of 5 s. The faults now include kills, repeated kills,
pauses and slowdowns of the storage process, the compute process and the front ends, on one node or on all. Except in the
first upgrade, sites uploaded early in a round, so that nodes computed it ahead of its close. Every third round then got a few
uploads in its last 0.5 s. Operators' commands and most faults were also aimed at that time.

| Run | Commit | Sites | Requests | Fault episodes | Slowest blend |
|---|---|---|---|---|---|
| 3 aggregators and a worker, random faults | `25f8a496` | 300 | 82,277 | 32 | 6.1 s |
| The same nodes: each new process, cuts, and emptied disks of an aggregator and the worker | `25f8a496` | 600 | 111,708 | 26 | 6.1 s |
| One node, random faults, a retention of 3 rounds | `25f8a496` | 300 | 31,743 | 14 | 0.5 s |
| One node: its storage and compute processes | `25f8a496` | 300 | 29,171 | 15 | 3.7 s |
| Upgrade from `a183d6f6` of 3 aggregators and a worker; every storage process killed at the rise to level 5 | `25f8a496` | 300 | 61,601 | 24 | 6.0 s |
| Upgrade from `a183d6f6` of 3 nodes; the leader killed at the rise | `96161612` | 500 | 89,522 | 22 | 11.5 s |
| 3 aggregators and a worker: each new process, a cut, an emptied disk and a full restart | `96161612` | 400 | 52,514 | 14 | 8.0 s |

All four promises held for 88,408 acknowledged uploads, in 458,536 requests and 147 fault episodes. A blend's time excludes
faults that hit a majority, or the only node. The nodes used 215 early jobs, 100 rounds committed an upload from their last 0.5 s,
and 56 revocations, rotations, exclusions and inclusions ended in a round's last 0.6 s. 64,397 served blends were compared with a later
computation, and had the same bytes. The checker again caught 16 of 16 corrupted records.

A script also acted 0.1 to 0.3 s before each of 35 closes, on `25f8a496`, while three aggregators and a worker held polls. It
sent nothing, a new site's upload, a replacement, a revocation, a rotation, an exclusion or an inclusion. Meanwhile nothing was
paused, or one node's compute, storage, state or front-end processes were. Every blend had the expected input digest and
bytes, and lacked a withdrawn site's class. Every held or new poll with a revoked or rotated token got 401.

### A flood of clients with short timeouts

This is the restart of `tests/faults/test_recovery.py`, with handshakes of 60 ms and 400 plain clients. They have a constant timeout of 1 s, and
retry after 20 ms. The load average was 60 to 100 in most runs. The changes were applied to `25f8a496`.

| Version | Slowest blend, in each run | Median of a successful fetch |
|---|---|---|
| `a183d6f6` | 48, 54, 58 s | 0.25 s |
| `25f8a496` | **Failed 3 of 3 runs**: one after 73 s, and the others at the test's timeout of 70 s | 0.44 s |
| The same, shedding after 1 s instead of 8 s | Failed | |
| Polls advance before each handshake | 63 s, which fails | 0.30 s |
| The same for all calls to the state process | 59 s | 0.31 s |
| **Polls advance before and after each handshake** (`96161612`) | 58 s | 0.26 s |

The first guess, the longer wait for a handshake, was wrong. A poll in a front end takes more messages than in 0.3.1, and each waited for an
iteration of the loop, with its handshakes. More fetches then timed out, and each timeout costs another handshake. The fix restores the
latency of 0.3.1. It has one run, beside the last one of `a183d6f6`, and both versions are near the limit of 60 s in this case. So
a unit test holds the fix, and no fault test does. Its effect on a large fleet is not measured.

That fault test now takes a deferred connection as its evidence of overload, instead of a shed one. This is weaker: a connection is
deferred after 0.2 s, and was shed after 1 s. Its load, history check and deadline are unchanged. On the busy machine, neither count shows
that the slow handshakes took effect:

| 450 SDK sites on `9c1af30d` | Deferred | Shed |
|---|---|---|
| Handshakes of 60 ms | 373 | 284 |
| No added delay | 116 | 2 |

### Not checked after the rewrite

- More than 600 sites, 5 or 7 aggregators, slow links, clocks and restored copies.
- Power failures: a kill keeps the page cache, so these runs cannot show a missing fsync.
- Full or damaged disks, `Site` and the agent, backups, certificates, and adding or removing nodes.
