# The audit of 0.4.0

All runs were on 18 cores of one 32-core machine, which other tests shared. Each node had its own network namespace.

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
