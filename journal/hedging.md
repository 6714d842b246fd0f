# When a site asks a second node

Parts of this entry are superseded by [recovery.md](recovery.md) and
[site-connections.md](site-connections.md).

## Problem

A paused or cut-off node says nothing, and the target is still 4 s from close to blend and 3 s for
an acknowledgement. The first design polled the standby whenever the owner was silent 1 s after the
close. But a healthy cluster with 100,000 sites is silent for 10 to 30 s. There, that rule makes
every site poll twice in every round, so each blend is computed and sent twice, exactly when the
cluster has no slack. Elapsed time alone cannot tell the two cases apart.

## Options for the poll

Measured with the real client against the mock nodes of `tests/support/mock_cluster.py`: 5 clients,
one run each, slowest client. A "fast" cluster answers 0.3 s after the close and a "slow" one 10 s
after it. A paused owner leaves `Protoblend-Owners` 1.8 s after the close. An unreachable owner stays
in it, because the other nodes can reach it. "First" is a client's first round.

| Policy | Slow, healthy: polls per round | New TLS connections in later rounds | Fast, paused | Slow, paused | Fast, unreachable (first / later) |
|---|---|---|---|---|---|
| Poll the standby at 1 s, cancel the loser | 2 | 1 | 1.2 s | 10.1 s | 1.3 / 1.2 s |
| The same, but let the loser finish | 2 | 0 | 1.2 s | 10.1 s | 1.3 / 1.2 s |
| Wait twice the usual latency | 2 first, then 1 | 0 | 1.2 s | 20.2 s | 1.3 / 1.2 s |
| **Ask the standby whether the owner is alive** | 1 | 0 | 2.1 s | 12.6 s | 30.1 / 2.1 s |

- Letting the loser finish saves the handshake. HTTP/1.1 can only cancel a request by closing its
  connection.
- The adaptive delay removes the second poll, except in the first round. That round matters: after a
  firmware rollout, it is every site's first. It also doubles the cost of a failure in a slow cluster.
- The liveness check is `GET /v1/rounds/current` on the standby, which needs no new route. It cost 5
  small requests in the slow cluster's first round and none later, because checks start at 1.25 times
  the site's usual latency. It also reveals a close that is overdue, as during a leader election,
  when no node is late and a hedge would only add load.

The last option is chosen. It is 0.9 s slower for a fast cluster, because nodes take 2 s to declare
a peer dead, which is inside the target. An owner that only the site cannot reach is hedged at three
times the usual latency, between 2 and 30 s. With no history that is 30 s: the known weak case, and
still inside the 60 s promise.

Not built: probing the owner itself needs a third connection for every site, and an interim response
(102) that says "computing" is not visible through aiohttp's client.

## Uploads and other short requests

These go to a second node after 1 s or twice their usual latency, whichever is more, so a slow
cellular link pays for a duplicate only once. The usual latency is the low median of the last three,
which one failover cannot raise. A node that was overtaken ranks last for 30 s, or until it answers.

**A wrong guess:** a plain 1 s timer looked sufficient. With 300 clients starting at once in one
process, the event loop was busy with handshakes for seconds, and timers fired while the answers
waited in their sockets. The timer now runs in ten steps, so that a stall counts as one step. Three
real nodes, alternating runs:

| Timer | Time for 300 first uploads | Requests | Descriptors per client |
|---|---|---|---|
| One sleep | 6.4, 5.3, 4.9 s | 1,113, 1,102, 1,103 | 2.9 to 3.0 |
| Ten steps | 3.1, 3.2, 2.6 s | 600, 600, 600 | 1.7 |

Under load, 256 simultaneous handshakes kept first requests waiting for 2 to 3 s, and each hedge added
a handshake. Not hedging during a handshake would fail on a paused node, whose kernel still accepts
connections. So a request on a new connection gets 1 s more. Its cost is measured below; its gain
was not measured separately.

## Result on real nodes

Three nodes and 300 sites (9 classes, dimension 256) on one busy 32-core machine. The node and its
etcd member are stopped 50 ms before the close. At that moment 15 connected clients upload, and 15
more reconnect, fetch their blend and upload. Each figure is the slowest client of one run.

| Fault | Close to blend | Acknowledgement | Reconnect to receipt |
|---|---|---|---|
| None | 0.12, 0.13 s | | |
| Leader paused | 2.17, 2.05, 2.06 s | 1.21, 1.19, 1.20 s | 1.21, 1.74, 1.73 s |
| Follower paused | 2.12, 2.13, 2.29 s | 1.56, 1.07, 1.15 s | 1.44, 1.92, 1.15 s |
| Leader killed | 0.93, 0.88, 0.87 s | 0.87, 0.57, 0.65 s | 0.97, 0.59, 0.64 s |
| Follower killed | 0.30, 0.67, 0.34 s | 0.32, 0.61, 0.32 s | 0.38, 0.63, 0.33 s |

That series ran without the extra second for a new connection. With it, six more pauses gave 2.20 to
2.27 s to the blend, 1.22 to 2.34 s to an acknowledgement, and 2.31 to 2.64 s from reconnecting.

An earlier series of eight faults, with the one-sleep timer, had worse extremes: 2.61 s to the blend
and 2.40 s to an acknowledgement. A client used 2 ms of CPU in a round without a fault, about
200 kB of memory and two descriptors.

## The third attempt

In overloaded runs at 100,000 sites, acknowledgements took seconds, and the sites recorded 169,000
and 368,000 timeouts. A slow upload went to a second node after 1 s and to a third 2 s later. The third
node had no connection to the site, so each slow upload cost the cluster three writes and a
handshake, exactly when it had no time for them. Two silent nodes are far more often overload than a
double failure, so the third attempt now waits 8 s. A refusal or a broken connection still moves on
at once. The cost is those 8 s when two of five nodes pause together.

100,000 full sites in 2-minute rounds, one run each, on different machines. The second run also
counts refusals for each round, so the gain is not this change's alone.

| | Acknowledgement p99 | Sites in the two measured rounds | Timeouts; 503s | Close to blend, p99 and maximum |
|---|---|---|---|---|
| Before | 16.8 s | 96,853 and 99,571 | 169,048; 44,062 | 15.5 and 21.5 s |
| After | 5.5 s | 98,794 and 99,283 | 131,412; 197 | 14.8 and 21.6 s |

The timeouts hardly fell, so most have another cause, which was not found. They include the warm-up
round and the final receipt lookups. The warm-up round itself got worse: 91,776 sites against 95,538.
