# Checking the promises on separate machines

## Problem

The fault matrix runs on one machine. There a killed process keeps its page cache, partitions are
proxies, and wrong clocks and full disks are patches inside the node's process. So it cannot show a
missing fsync, or how etcd and TLS behave under those faults, and its 40 sites cannot overload a
node. This check repeats it on virtual machines.

The virtual machines were slow and uneven: a 3 ms round trip through tunnels that use the guests'
own cores, and 4 ms for a TLS handshake. The times below are upper bounds.

## What is promised, and what checked it

| Promise | Evidence here |
|---|---|
| An acknowledged upload survives a minority's loss with its disks, and a power loss of all nodes | Checker, with a lookup of every key at the end |
| A resend gets the same receipt; other content gets `sequence_conflict`; the highest sequence counts | Checker; plain clients race both on two nodes |
| `round_closed`, `sequence_conflict`, 404 and `round_not_open` never come from a lagging view | Checker |
| Blends are bit-identical on every node and machine | Checker recomputes each; `rounds verify` elsewhere |
| Versions never go backward, even without `after`; a blend is of one whole closed round | Checker |
| Blends and receipts within 60 s while a majority is reachable | Checker; and service during each fault |
| Without a majority: 503, no new receipt, no blend, and recovery without an operator | Each case's own assertions |
| A node with an empty, old or damaged disk waits and does not vote | The same, with the other holders away |
| Full disks refuse with `disk_full`; wrong clocks on a minority close nothing early | The same, with real `ENOSPC` and real clocks |
| Retention bounds the disk; etcd and memory level off | Samples every 10 s during the soak |
| Deploy, enroll, add a worker, replace a disk, restart with no failed round, back up and restore with rising versions | By the docs, from a wheel |
| Limits, tokens, spaces, privacy rules, exclusion, settings changes, `recover`, certificate renewal | Not here: tests on one machine only |

## Method

| Need | Option | Verdict |
|---|---|---|
| Leader and follower, 3 and 5 aggregators, within an hour | One cluster after another | Four times too long. |
| | Four clusters on the same five machines, with etcd's leadership moved before each case | Chosen. One power loss hits a leader and a follower of each size. The machines ran at up to 98% of their CPU. |
| Evidence that a fault took effect | Trust the injection | Rejected. |
| | A client polls every node's status, each step asserts its result, and each machine appends to a file without fsync | Chosen. In the matrix that file was truncated after each of 128 power losses of a machine. |
| Evidence that a missing fsync would show | A fifth cluster whose nodes skip the fsync of uploads | It lost data in all three runs, and the checker failed it. |
| Availability during a 20 s fault | The 60 s deadline alone | It cannot fail: a cluster that stops for the whole fault passes. |
| | Also count the sites that got a receipt and its blend while the fault lasted | Chosen. |

The schedule is fixed in time and waits for no condition. That was a mistake: where a rejoin took
longer than planned, the next step killed another node and removed the majority, and in a few cases
the next damage found no files to work on. Those clusters refused, recovered and passed the checker,
but the case was not the intended one. Later runs gave rejoins more time and less data. It
still happened in 3 of the final 292 cases, where two of five nodes had to rejoin one after the other.

## What it found

| Finding | Evidence |
|---|---|
| **Congestion collapse.** With one of three nodes paused or cut off for 45 s or more, the other two could fall to 1,245 of 4,000 sites in a round. | 4 of the soak's 23 faults; 24 receipts took over 60 s. The event loop was at 100% with the machine 59% idle. A client's timeout closes its connection, so each retry cost a handshake, which caused more timeouts. |
| **A rejoin that never ends.** The new etcd member started with another identifier than its learner's, wrote it to its WAL, and was restarted with that WAL for good. | Once, on 5 aggregators. Another member had just started and had not applied the membership change, so the new one probably took its old identifier from that member's list. |
| **Memory did not level off.** | The node that never restarted held 1,022 MiB in round 8, 1,703 in round 46 and 2,342 in round 103, with a step at each fault. |
| A client that hung up during a handshake made the node print a 50-line logging error. | 1,200 to 1,900 times a node, when it was already overloaded. |
| The status showed no etcd leader in some samples. | The flag was cleared while its next value was awaited. |
| Without etcd, `node run` printed a warning about a coroutine before its error. `status` suggested `recover` while new nodes compiled their kernel. An example had the wrong port. | Following the docs. |
| After a restore, a site waits for the lost round's blend until 120 s after its close. | It missed two 30 s rounds. A default round is longer than that wait. |

The first runs, on `37632e6` and `431231d`, checked 5.6 million requests and 1,071,000 blends in the
matrix, and 2.7 million requests and 562,000 blends in a soak of 102 rounds. None broke P1 to P3.

## The repeat on the final code

The soak had the same load, seed and sequence of faults. `docs/guarantees.md` has the full results.
The fixes were measured only together here.

| Soak | `37632e6` | `204c79b` |
|---|---|---|
| Receipts later than 60 s | 24 | 0 |
| Slowest receipt | 61.4 s | 9.3 s |
| Slowest blend after its close | 54.3 s | 9.4 s |
| Fewest sites in a round | 1,245 | 3,332 |
| Memory in the last round, without a restart | 2,342 MiB | 999 MiB |
| Logging errors on a node | over 1,200 | 0 |

These were other virtual machines, whose speed can differ by a factor of two, so the comparison
shows that the collapse did not recur, not how much margin there is. No rejoin hung, but the first
runs saw that only once, so its regression test is the real evidence. The documented procedures for
operators and for firmware were tried on `37632e6` only.

One receipt of the final matrix took 61 s. Its site waited through a 23 s loss of the majority and
then a power loss of all nodes 15 s after it, both declared as outages, so the checker allows it.

## Wrong guesses

- We expected power loss to find the bugs. It found none. Load and an unlucky restart did.
- The docs said that 5 s rounds suffice on a lossy 200 ms link. With real packet loss a read took
  1.7 to 2.7 s at the median, and a receipt up to 45 s. On the final code they took 0.6 to 0.9 s and
  up to 12 s.
- With two of five nodes paused, up to 40% of the sites got no blend within the 17 s window.
  That is not the cluster: a plain client's own timeouts on two paused nodes add up to 9 s, and the
  slowest receipt took 14 s.

## Whether four changes to the fault tests kept them as strict

| Change | As strict as before? |
|---|---|
| Slow links went from 2 s to 10 s rounds | No. P1 to P3 and the blend deadline are the same, but a read and an upload no longer have to fit in 2 s, which is what had failed. The 2 s rounds were restored later ([fault-testing.md](fault-testing.md)). |
| The stale-read defect lasted two closes | No: a longer defect is easier to catch. It was also needless once one rule of the checker stopped hiding another: the short form passed with 6 of 6 seeds, and is restored. |
| The site-death test stalls only upload fsyncs | Yes. The assertions are the same, and it now knows that the upload reached the disk. |
| The sealing test cuts only node traffic | Stricter. It fails when the takeover of sealing is disabled. |
