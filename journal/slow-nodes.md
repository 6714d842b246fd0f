# A slow node must not stop the others

## Problem

etcd's followers start an election after a silence, not after a delay. With 0.9 s of delay on the leader's link, its
heartbeats were late but evenly spaced. A follower's call crosses that link four times, which exceeded its timeout of
3 s. Two healthy nodes gave no receipt and no blend, which breaks P4. Flushes just below the election timeout refused
almost every upload. A slow follower did no harm. Every earlier fault test had slowed all nodes, or stopped one.

## Choice

Each aggregator times every member, and compares each with the fastest majority that it sees. A majority of such
opinions moves the leadership. [The architecture](../docs/architecture.md#slow-nodes) has the rule.

One observer can find only a minority slow, and a successor is never a member that a majority finds slow. So constant
latencies cause at most one transfer. The opinions travel in two optional heartbeat fields, which 0.3.1 ignores.

| Option | Why not |
|---|---|
| Longer timeouts | Every receipt would still wait for the slow node |
| A fixed limit for the leader's latency | It flaps where every node is slow |
| Round trips of the nodes' heartbeats | They measure the state process, which is busy at every close while etcd is not |
| One node's opinion | The two ends of one slow link would take the leadership from each other |
| Only the leader's node acts | A node without CPU time acts late. The successor needs only the slow member to answer |
| Only the successor acts | No call gets through a link whose round trip exceeds the timeouts, although Raft's heartbeats do |
| SIGSTOP instead of a restart | A tool that throttles a process with signals would resume it |
| Send Raft's `MsgTimeoutNow` to a follower | It needs no help from the slow node, but forges etcd's internal protocol |

These were rejected by reasoning, and not built.

## Wrong guesses

- **A failed transfer means that the leader is stuck.** Three counterexamples each restarted a member needlessly. The
  successor had just been killed, so the majority needed the slow member. The successor's own call had already won. The
  member had just been restarted, and only old statuses named it as the leader. The node now asks its member again, and
  repeats the whole decision, before it restarts it.
- **A transfer is always worth its timeout.** It needs two round trips. Skipping it above a round trip of 1 s shortened
  the recovery from 6.5, 7.9 and 9.2 s to 4.8, 6.0 and 7.0 s, at one-way delays of 0.5, 0.9 and 2 s.
- **Equal throttling looks equal.** With every node paused for 80 ms of each 96 ms, two were in phase, and deposed the
  third once in 40 s. An observer now adds the jitter of its own timer to the limit. No transfer followed in five such
  runs with pauses or busy processes, so the margin could shrink from 30 to 20 ms. A one-way delay of 20 ms had
  been at the edge of detection.

## Measurements

`python -m benchmarks.slow_nodes` on three nodes, on a machine that other tests kept fully busy. The usual median was 9
to 20 ms. The second column is the state from 10 s to 20 s after the onset, in one run.

| The leader's | Without the monitor | With it, late until (three runs) | Median afterwards |
|---|---|---|---|
| Link, 0.1 s one way | Median 419 ms | 4.3, 4.5, 4.6 s | 13 to 21 ms |
| Link, 0.9 s | Every upload refused | 5.8, 6.0, 6.7 s | 12 to 18 ms |
| Link, 2 s | Not run | 6.9, 7.0, 7.9 s | 10 to 25 ms |
| Flushes, 0.5 s | Median 1,423 ms | 3.7, 3.7, 4.1 s | 9 to 18 ms |
| Pauses of 0.15 s | Median 92 ms | 0, 0, 1.1 s | 10 to 20 ms |

- **Transfers without the restart** recovered after 11.9 s at 0.9 s, and after 7.0 s at 2 s, in one run each. So the
  restart mainly bounds the time.
- **An election timeout of 1.6 s:** 7.0 s for the link at 0.9 s, and 5.0 s for flushes of 1.3 s. A much longer timeout
  adds its election to a restart, so the 10 s hold only near the default.
- **Every node slow:** no transfer in 30 s, with 40 ms one way, with all nodes and three busy processes on one core, and
  with pauses of 80 ms.
- **Idle cost:** 5.7% to 6.2% of a core for each node, against 4.9% to 5.3%.

## Short stalls that keep returning

The window covers 4.8 s, so a leader with repeated stalls of under 2 s kept leading. A second window of minutes was first
rejected, because it would keep a recovered member slow, and so ineligible, for minutes. That holds only if it applies to every
member. It now counts within one leader's tenure, and marks only that leader: 60 slow samples of 600, and three times as many as
the majority has. Without that comparison, stalls that every member has in turn would move the leadership every two minutes.
In the simulation, stalls of 0.9 s in every 6 s cause one transfer, after about two minutes.
On real nodes, a leader that was throttled for 1.2 s in every 6 s was replaced after about 90 s, in one run.

## What remains

- A leader that shares one core with ten busy processes still answers within the margin. It stayed, and the median rose
  from 13 to 42 ms, and in another run from 31 to 53 ms. With twenty it was replaced.
- If leading is what makes each node slow, the leadership keeps moving, every 40 s. A longer wait could keep a leader that
  has really failed beyond P4's 60 s. This case ran only in the simulation of `tests/unit/control/membership/test_leadership.py`.
- A slow node keeps its shards, so sites that use it still see its delay.
- A link whose bandwidth is saturated was not tested.
