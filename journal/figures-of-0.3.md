# Figures of versions 0.3.0 and 0.3.1

[Performance](../docs/performance.md) had these until version 0.4.0. Unless stated, each is the median and range of 3 runs on an
otherwise idle 32-core AMD EPYC virtual machine, with three nodes of 4 cores and 4,000 sites.

## Python clients

Version 0.3.1, with full uploads. 78% of sites upload once a round, and 1% upload 8 times or more.

| Clients | Close to blend p99 | Receipt p99 | A node's peak memory |
|---|---|---|---|
| SDK | 0.48 s (0.40 to 1.05) | 0.17 s (0.12 to 1.52) | 842 MiB |
| Plain MessagePack | 1.14 s (0.89 to 8.81) | 0.28 s (0.15 to 5.56) | 874 MiB |

In the slowest run, other virtual machines took much of the host's CPU time.

```sh
python benchmarks/round_latency.py --cores-per-node 4 --uploads full --processes 20 --interval 5 \
    --warmup-rounds 2 --rounds 2 [--plain-fraction 1 --json-fraction 0]
```

## A reconnection storm

1,510 plain clients reconnect within 8 s, across a close, and replay up to 4 offline rounds of typical
uploads, while the other sites carry on. The figures describe version 0.3.0.

| Latency | p99 in seconds |
|---|---|
| Live upload to its receipt | 0.16 (0.12 to 0.16) |
| Reconnection to the last blend | 0.39 (0.39 to 0.53) |
| Reconnection to a current receipt | 1.11 (0.97 to 1.44) |
| Close to blend | 0.74 (0.67 to 0.96) |

```sh
python benchmarks/round_latency.py --cores-per-node 4 --processes 20 --scenario storm \
    --plain-fraction 1 --offline-rounds 4 --interval 8 --rounds 2
```

## A node's start

These figures describe version 0.3.1, which had no storage or compute process.
A node is ready 2.82 s (2.10 to 3.25) after its start, or 2.97 s (2.44 to 3.41) if all three start
together. It uses 5.4% (4.9% to 5.7%) of a core while idle. The others notice its pause in 2.00 s
(1.79 to 2.01). The command is `python benchmarks/node_lifecycle.py --cores-per-node 4`.

## Clients without backoff

Three nodes of version 0.3.1 on one machine are down for 5 s, and plain clients never back off. The times include
that outage. Every promise held in every run, but on nodes of one core, some sites got no upload into the
next round.

| Arguments | Cores a node | Seconds from the close to the last blend, in each run | Missed the next round |
|---|---|---|---|
| `--sites 4000 --plain-fraction 0.9 --plain-timeout 1` | 1 | 18, 20, 20 | 0 |
| `--sites 8000 --plain-fraction 0.5 --plain-timeout 1 --uploads mixed --scenario burst` | 1 | 23, 26, 24 | 3% to 8% |
| `--sites 12000 --plain-fraction 0.9 --plain-timeout 2` | 1 | 33, 61, 57 | 12% to 22% |
| The same | 2 | 24, 20, 23 | 0 |

```sh
python benchmarks/recovery.py --cores-per-node N --processes 22 --outage 5 --plain-retry-delay 0.02
```

The first row used 9 processes. Give the driver more cores than all nodes together: if its event loop lag
reaches the clients' timeout, they time out on every request.

## Sizing

With version 0.3.0 on separate machines, 12,000 sites with any client had their blends within 60 s of a full restart, on three
nodes with 4 cores and 4 GiB each.
