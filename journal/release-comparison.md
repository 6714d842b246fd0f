# 0.3.0 against 0.2.0 on one machine

[receipt-latency.md](receipt-latency.md) has the causes of the regressions below, and later figures.

## The problem

Three late changes had not been timed together on a whole cluster: front ends encode blends and share
one IPC limit ([close-gil-time](close-gil-time.md)), and a busy node appends receipts every 20 ms
([commit-log-cpu](commit-log-cpu.md)). The storm had not been compared at 4,000 sites.

## Method

The release is `c976f8a`. The new code is `71b7c21` for throughput, `80d0e58` for latency and `0d4096c`
for the storm. Each ran three times, alternately, on an otherwise idle 32-core AMD EPYC virtual machine
with the commands in [docs/performance.md](../docs/performance.md). Figures are medians and ranges.
Bold ones are over 5% worse. Every completed run passed its check.

- Both throughput runs used the new driver, with `--node-python`. Elsewhere each version ran its own
  driver and SDK. The release has no `--json-fraction`, so its constant was set to 0 for plain MessagePack.
- The host was contended in the first three latency runs: the virtual CPUs waited 41 to 97 s in all. Those
  runs hit a 100 s limit before their plain part ended, which leaves one plain run of the release and two new ones.
- The storm is shortened from 48 offline rounds and 60 s to 4 and 8 s. Sites reconnect 7.5 times as fast,
  and replay a twelfth as much, so it is not comparable with earlier figures.

## Results

| | 0.2.0 | 0.3.0 |
|---|---|---|
| New uploads a second, 12,000 offered | 8,100 (6,080 to 9,116) | 8,678 (8,526 to 8,728) |
| The first node's memory after that phase, MiB | 673 (667 to 871) | **839** (823 to 863) |
| Unchanged uploads a second, 19,000 offered | 7,778 (6,300 to 8,208) | 18,835 (18,725 to 18,873) |
| New uploads a second, 50,000 offered | 5,749 (5,555 to 8,645) | 7,750 (7,635 to 7,918) |
| Receipt p99 in that overload, s | 2.19 (1.65 to 3.06) | 1.61 (1.49 to 1.68) |
| The first node's peak memory in it, MiB | 1,004 (978 to 1,070) | 951 (905 to 1,005) |
| SDK: close to blend p99, s | 0.584 (0.567 to 0.655) | 0.370 (0.366 to 0.395) |
| SDK: receipt p50, ms | 37 (33 to 47) | 37 (35 to 49) |
| SDK: receipt p99, ms | 61 (59 to 89) | **77** (69 to 132) |
| SDK: mean CPU of a node, s | 32.5 (31.4 to 33.8) | 22.3 (21.6 to 25.4) |
| SDK: peak memory of any node, MiB | 861 (860 to 862) | **981** (954 to 986) |
| Plain: close to blend p99, s | 0.890 | 0.583, 0.727 |
| Plain: receipt p50, ms | 37 | **44, 46** |
| Plain: receipt p99, ms | 62 | **89, 317** |
| Plain: mean CPU of a node, s | 35.1 | 24.0, 26.9 |
| Plain: peak memory of any node, MiB | 1,151 | 1,018, 1,023 |
| Storm: live receipt p50, ms | 28 (26 to 30) | **36** (34 to 39) |
| Storm: live receipt p99, ms | 154 (122 to 167) | **192** (119 to 263) |
| Storm: reconnection to blend p50, ms | 79 (68 to 110) | **94** (84 to 132) |
| Storm: reconnection to blend p99, s | 0.53 (0.50 to 0.73) | **0.73** (0.58 to 0.97) |
| Storm: reconnection to receipt p50, s | 0.35 (0.30 to 0.37) | **0.46** (0.34 to 0.66) |
| Storm: reconnection to receipt p99, s | 1.25 (1.17 to 1.37) | **1.45** (1.37 to 1.86) |
| Storm: close to blend p99, s | 0.73 (0.72 to 0.82) | 0.69 (0.68 to 0.83) |
| Storm: mean CPU of a node, s | 49.3 (48.5 to 52.0) | 39.0 (36.2 to 41.2) |
| Storm: peak memory of any node, MiB | 838 (826 to 903) | 747 (735 to 780) |

Unchanged uploads, the close and CPU time gain by more than the release's range. The rates of new
uploads lie inside it. The close misses its targets of 0.35 s with the SDK and 0.5 s without.

## The regressions, which are not fixed

No experiment isolated any of these causes.

- **Receipts.** Pacing delays a receipt by up to 20 ms, which fits the 7 to 16 ms that most of these
  rows lose. It stays, because etcd's CPU time falls from about 9 s to 3 s with it. It explains neither
  the plain run with 317 ms nor all of the storm's p99.
- **Reconnection in the storm.** The ranges overlap, and the three new figures for the blend rise with the
  host's contention: 0.58, 0.73 and 0.97 s at 1.2, 3.3 and 11.6 s of waiting, against at most 1.7 s for the
  release. But the least contended new run still took 1.45 s to its receipts, so noise does not explain it all.
- **Memory.** A node holds 120 MiB more when SDK sites send only new, full uploads. The cause is unknown.

The full storm, the first round's burst, the kernel and `benchmarks/interfaces.py` were not run in this
comparison. The page's figures for the kernel, storage and a node's start come from earlier commits of 0.3.0.

## Pacing does not cause the storm's tail

The same storm ran three times each, alternately, on `585a43a` and with `APPEND_INTERVAL_SECONDS` at 2 ms.
Every run passed its check. The host was contended in the first run with 20 ms.

| Each run | 20 ms | 2 ms |
|---|---|---|
| Live receipt p50, ms | 94, 42, 47 | 35, 62, 37 |
| Reconnection to blend p99, s | 4.8, 0.81, 3.9 | 0.90, 4.2, 0.58 |
| The first state process's CPU, s | 19.6, 15.4, 17.3 | 17.7, 19.7, 18.3 |
| etcd's CPU, s | 6.2, 6.8, 6.8 | 9.2, 8.1, 9.3 |

Among the fast runs, pacing costs a live receipt about 6 ms. The tail has two modes under both settings,
and the three earlier runs did not show the slow one. A local run of each mode
found the cause. In the slow one, every node recomputed old rounds 6 to 8 times, and in the fast one never.
A node kept one retired job, so a round that closed soon after another replaced it before its absent
sites' blends were cached. It now keeps up to eight. The storm has not been timed again since.
