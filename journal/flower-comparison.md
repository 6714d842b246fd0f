# A round against Flower

**Problem.** The target is a whole round 5 times faster than Flower with a NumPy FedAPA strategy,
at 1,000 real clients on the same cores. **It is missed: 3.4x with typical uploads and 3.2x with
full ones.** protoblend fsyncs every upload on a majority of three nodes; Flower saves nothing.

These figures are of the node with one event loop. [front-ends.md](front-ends.md) has later ones.

## Method

`benchmarks/alternatives/flower_round.py`, Flower 1.47.0, one otherwise idle 32-core AMD EPYC
virtual machine, loopback, TLS for both. Servers have 12 cores (protoblend: 3 nodes of 4, with
etcd), and 20 client processes have the other 20. The systems alternate on the same new uploads of
dimension 256. Every protoblend blend equals a recomputation byte for byte, and every Flower blend
is within 1e-4 of the same rule in float64. Flower's processes are suspended during protoblend's
rounds; the idle nodes keep running during Flower's.

## Giving Flower its best case

| Choice | Option taken | Not taken |
|---|---|---|
| Transport | Bidirectional gRPC streams, which push. Deprecated, but still shipped | SuperLink and SuperNodes, whose source polls with sleeps of 0.5 to 3 s. Not timed |
| Arrays | Raw bytes, held classes only | Flower's NumPy serialization |
| Overheads | Logging off, start-up heap frozen, no sampling | The defaults |
| End of a round | The last client holds its blend | Waiting for the clients' replies |
| Executor threads | 32, about the default | On 1 core, 8 gave 1.95 and 2.06 s, and 256 gave 1.93 s twice |
| Server cores | The better of 2 and 12 | 12 alone, which is 7% to 9% slower |

Flower can also deliver a blend with the next round's fit instruction. That saves one exchange a
round, but the blend then waits for the next round, so it is a different job and was not timed.

## Result

Seconds, median and range of 5 rounds after one warm-up round.

| Uploads | System | Whole round | After the last upload |
|---|---|---|---|
| Typical | protoblend, `peer` | 0.56 (0.49 to 0.62) | 0.24 (0.17 to 0.25) |
| Typical | Flower, 2 cores | 1.89 (1.57 to 2.06) | 1.01 (0.82 to 1.14) |
| Typical | Flower, 12 cores | 2.05 (1.82 to 2.12) | 1.10 (0.97 to 1.16) |
| Full | protoblend, `peer` | 0.62 (0.60 to 0.78) | 0.25 (0.24 to 0.27) |
| Full | Flower, 2 cores | 1.96 (1.86 to 2.01) | 1.10 (1.09 to 1.13) |
| Full | Flower, 12 cores | 2.10 (2.05 to 2.29) | 1.19 (1.18 to 1.27) |

After the last upload the ratios are 4.2x and 4.4x. The worse runs: the first round of a new
cluster took protoblend 2.2 to 3.0 s, no better than Flower, and the cause was not profiled. Four
shorter runs on another machine of the same kind gave 0.56 to 0.86 s against 1.87 to 3.07 s.

## Why not 5x

Flower's time hardly changes with upload size or cores, so it is a cost per message: about 1 ms,
in one Python process. Five times faster would be 0.38 s. protoblend spends about 0.33 s on the
uploads alone (a request for the open round and a durable write for each site, 3,000 sites a second),
and 0.24 s on the close, the kernel and delivery. Neither part was profiled in this benchmark.

## Wrong guesses

- Equal cores looked like the fair setting, but Flower is faster on 2 than on 12, probably because
  its threads contend for the GIL. One early run on 12 cores alone showed 4.1x, which overstates it.
- The first version let 1,000 SDK clients connect at one instant. On an overloaded machine, with
  about a fifth of a core for each process, some had no answer after 60 s. The clients now connect
  in turn before the first round. The likely cause was found later: a busy node accepted one
  connection for each iteration of its loop ([node-speed.md](node-speed.md)). With that fixed, the
  first round takes 0.6 s too.

## The figures of version 0.1.0

These are the medians and ranges of three runs, each the median of 5 alternating rounds, with the
single-process node.

| Uploads | protoblend | Flower | Ratio | Ratio after the last upload |
|---|---|---|---|---|
| Typical | 0.57 s (0.50 to 0.60) | 2.05 s (1.74 to 2.19) | 3.6 (3.5 to 3.6) | 5.1 (4.6 to 5.2) |
| Full | 0.57 s (0.56 to 0.59) | 1.95 s (1.93 to 1.98) | 3.5 (3.3 to 3.5) | 4.6 (4.4 to 4.7) |

Over half of protoblend's round is spent making the uploads durable.
