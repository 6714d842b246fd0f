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
