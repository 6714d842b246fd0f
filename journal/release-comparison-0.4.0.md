# Version 0.4.0 against 0.3.1: every run

Both versions ran alternately on a 32-core AMD EPYC virtual machine that ran nothing else but shared its host. Each had three
nodes of 4 cores. The driver of 0.4.0 sent the traffic of both, by the client rules of 0.3.1 (a183d6f6). The tables list
the runs in their order, and none was discarded. Steal time is the sum over all 32 cores for a whole command, from `/proc/stat`.

```sh
python -m benchmarks.fleet_load --node-python PYTHON_OF_THE_VERSION --cores-per-node 4 --client 0.3.1 ARGUMENTS
```

## A round of 4,000 sites

The arguments are `--sites 4000 --interval 10 --rounds 3 --upload-window 0.98`, and 0.4.0 is commit 69b61a96. Times are seconds, for each of the three rounds.

| Version | Close to blend p99 | Receipt p99 | Slowest receipt | CPU ms for each site and round | Largest node's peak MiB | Steal time |
|---|---|---|---|---|---|---|
| 0.3.1 | 0.930, 0.848, 0.357 | 0.122, 0.359, 0.329 | 0.515 | 14.42 | 466 | 0 |
| 0.4.0 | 0.304, 0.315, 0.271 | 0.141, 0.066, 0.043 | 0.246 | 12.31 | 514 | 0 |
| 0.3.1 | 0.931, 0.962, 0.392 | 0.232, 0.403, 0.403 | 0.497 | 14.33 | 446 | 34 |
| 0.4.0 | 0.409, 0.401, 0.332 | 0.118, 0.087, 0.078 | 0.214 | 15.01 | 503 | 1 |
| 0.3.1 | 0.941, 1.077, 0.359 | 0.303, 0.425, 0.485 | 0.603 | 14.67 | 474 | 19 |
| 0.4.0 | 0.364, 0.325, 0.368 | 0.164, 0.072, 0.066 | 0.250 | 13.73 | 498 | 2 |

Every run recomputed 12,000 blends and had no violation. The driver's lag was at most 12 ms.

The gain from close to blend lies in the first two rounds. No uploads follow the third close, and there the medians are 0.36 s and 0.33 s, with
overlapping ranges. The ranges of CPU time overlap too, and 0.4.0 takes 8% more memory.

## A round of 400,000 sites

The arguments are `--sites 400000 --interval 340 --rounds 1 --upload-window 0.995 --overlap-seconds 60 --blend-timeout 120`, and 0.4.0 is commit fa35f7f7. The
machine had AVX2 only. The interval is one at which 0.3.1 can still take the first round's uploads. Times are seconds, and "none" is beyond the 120 s that a run waited.

| Version | Close to blend: p50, p99, last | Later than 60 s | Receipt p99: this round, the next | CPU ms for each site: before the close, in all | Largest node's peak MiB | Driver's lag after the close, p99 | Steal time |
|---|---|---|---|---|---|---|---|
| 0.3.1 | 69.6, none, none | 231,168 | 1.84, none | 8.53, 12.04 | 10,400 | 1.19 | 29 |
| 0.4.0 | 8.7, 14.8, 15.2 | 0 | 0.68, 12.9 | 4.08, 4.88 | 9,298 | 0.002 | 70 |
| 0.3.1 | 56.1, 89.4, none | 175,831 | 1.59, none | 8.37, 11.73 | 10,026 | 0.63 | 4 |
| 0.4.0 | 9.1, 16.6, 17.0 | 0 | 0.68, 14.6 | 3.92, 4.78 | 9,595 | 0.002 | 9 |
| 0.3.1 | 59.4, none, none | 194,420 | 1.12, none | 8.31, 11.77 | 10,525 | 0.85 | 3 |
| 0.4.0 | 15.8, 29.9, 31.8 | 0 | 9.38, 34.8 | 5.28, 6.47 | 9,094 | 0.19 | 4,031 |

| Failed attempts, in the same order | Closed before the handshake | Timeout | `unavailable` | `overloaded` | No free connection | Connection lost |
|---|---|---|---|---|---|---|
| 0.3.1 | 1,375,837 | 762,408 | 442,596 | 238,215 | 201,247 | 2,329 |
| 0.4.0 | 28,446 | 0 | 116 | 958 | 3,384 | 0 |
| 0.3.1 | 768,045 | 386,594 | 576,550 | 310,225 | 150,681 | 597 |
| 0.4.0 | 33,923 | 0 | 30 | 1,250 | 4,869 | 0 |
| 0.3.1 | 860,852 | 475,017 | 556,299 | 280,522 | 176,260 | 910 |
| 0.4.0 | 153,374 | 17,936 | 159 | 19,399 | 15,571 | 46 |

No site missed the round, and each run recomputed 2,000 blends without a wrong answer. In the first run of 0.3.1, none of the 20 SDK sites got a blend to check.

Version 0.3.1 had a p99 of [33 s](load-driver.md#version-031-under-this-driver) in a round of 600 s that no uploads followed. Here its state process and front ends share the cores with the
next round's uploads and their retries, and its tiles ended after 61 to 75 s. So the ratio of the versions holds for this load, and is smaller for a lighter one.

## Uploads

The arguments are `--sites 30000 --interval 30 --blend-timeout 10 --mode MODE --rate RATE`, and 0.4.0 is commit 69b61a96. Each rate is
near the version's capacity in earlier runs, so the latencies of the versions belong to different loads. Times are seconds.

| Mode | Version | Rate | Receipts a second | p50 | p99 | Never acknowledged | CPU ms for each offered upload | Largest node's peak MiB | Steal time |
|---|---|---|---|---|---|---|---|---|---|
| `new` | 0.3.1 | 4,500 | 3,954 | 0.544 | 7.871 | 27 | 1.49 | 2,827 | 3 |
| | 0.4.0 | 12,000 | 11,743 | 0.171 | 0.400 | 0 | 0.71 | 3,138 | 2 |
| | 0.3.1 | 4,500 | 4,279 | 0.218 | 3.914 | 0 | 1.44 | 2,789 | 89 |
| | 0.4.0 | 12,000 | 9,422 | 0.453 | None | 2,228 | 0.79 | 3,420 | 16 |
| | 0.3.1 | 4,500 | 4,445 | 0.077 | 0.298 | 0 | 1.30 | 2,815 | 67 |
| | 0.4.0 | 12,000 | 10,802 | 0.203 | 3.389 | 0 | 0.69 | 3,201 | 2 |
| `unchanged` | 0.3.1 | 2,800 | 2,769 | 0.102 | 0.201 | 0 | 1.94 | 2,113 | 1 |
| | 0.4.0 | 15,000 | 11,870 | 0.440 | 8.955 | 2 | 0.64 | 2,251 | 273 |
| | 0.3.1 | 2,800 | 2,661 | 0.264 | 5.537 | 4 | 2.11 | 2,107 | 5 |
| | 0.4.0 | 15,000 | 14,270 | 0.195 | 1.142 | 0 | 0.56 | 2,198 | 29 |
| | 0.3.1 | 2,800 | 2,166 | 0.401 | 11.673 | 134 | 2.21 | 2,130 | 63 |
| | 0.4.0 | 15,000 | 14,818 | 0.162 | 0.243 | 0 | 0.56 | 2,222 | 28 |

No run had a violation, and the driver's lag was at most 61 ms. At each rate, only one run in three kept p99 within 0.5 s.
Steal time does not explain all of the others: the last run of `new` had 2 s of it, and a p99 of 3.4 s. The cause was not examined.

### The same offered rate

Commit 3dbd03f9 has [the final spacing of batches](batch-spacing.md). With `--mode new --rate 12000`, the time for the benchmark ended after three of six runs. None had a violation.

| Version | Receipts a second | p50 | p99 | Never acknowledged | Responses `overloaded` | CPU ms for each offered upload | Steal time |
|---|---|---|---|---|---|---|---|
| 0.3.1 | 5,426 | 4.72 | None | 45,751 | 453,302 | 0.87 | 1 |
| 0.4.0 | 11,086 | 0.19 | 3.17 | 0 | 10,145 | 0.71 | 1 |
| 0.3.1 | 4,971 | 5.87 | None | 51,345 | 459,486 | 0.88 | 7 |

## A full restart

The arguments are `--sites 16000 --interval 10 --rounds 1 --fault restart`, and 0.4.0 is commit d1c5031b. Times are seconds.

| Version | Nodes' start to blend: p50, p99, last | Receipt p99 before the restart | CPU ms for each site | Largest node's peak MiB | Checks | Seconds that the cores waited for the host |
|---|---|---|---|---|---|---|
| 0.3.1 | 7.3, 16.9, 19.3 | 0.838 | 12.88 | 702 | Unfinished | 14.2 |
| 0.4.0 | 6.2, 15.1, 17.7 | 0.190 | 10.82 | 820 | Passed | 9.8 |
| 0.3.1 | 6.2, 15.4, 18.2 | 1.374 | 11.08 | 739 | Unfinished | 0.3 |
| 0.4.0 | 5.4, 15.0, 17.8 | 0.175 | 10.29 | 821 | Passed | 1.3 |
| 0.3.1 | 6.9, 15.6, 18.2 | 0.437 | 11.67 | 817 | Passed | 0.6 |
| 0.4.0 | 5.4, 15.3, 17.7 | 0.194 | 10.45 | 854 | Passed | 0.7 |

A timeout of 62 s for each command was too short. It ended all six after they had printed their figures, and two before their checks had finished.
The last column is therefore the host's measurement, and not the steal time. No site missed the round, and the driver's lag was at most 0.22 s.

This fleet is too small to compare capacities. The last blend came within 0.13 s of the same time in every run of 0.4.0, which suggests
that the clients' timers set it. A large fleet's restart was not compared in alternating runs.
Neither was a restart under SDK sites.

## The kernel and a cold start

Each version ran its own benchmark on a machine with AVX2 only, and 0.4.0 is commit 3dbd03f9. A cell lists the three runs in their order.

| Seconds | 0.3.1 | 0.4.0 |
|---|---|---|
| `kernel.py --clock cpu --fleets clustered`, typical uploads, median of three repeats | 0.789, 0.804, 0.905 | 0.539, 0.541, 0.674 |
| The same with full uploads | 1.440, 1.412, 1.731 | 1.166, 1.280, 1.481 |
| `cold_start.py --sites 1000000`: all nodes ready | 56.3, 48.0, 46.9 | 16.0, 17.8, 15.5 |
| All blends | 87.3, 80.9, 83.9 | 35.7, 37.4, 34.6 |
| CPU time of all nodes | 1,162, 1,110, 1,157 | 702, 687, 675 |
| Largest node's peak MiB | 2,961, 2,761, 3,111 | 4,290, 4,855, 4,849 |
| All blends in a first start with empty workers (one run) | 154.6 | 61.1 |

The kernel's runs shared the machine with the commands below, on other cores. Its times for 0.4.0 omit 0.012 s for describing the uploads, which a node does before the close. The cold start is 2.3 times as fast,
in 1.6 times the memory. [An earlier machine](cold-start.md#each-change) gave 48 s for an older commit, and the difference from 84 s was not examined.

## Runs of 3dbd03f9 alone

| Case | Result |
|---|---|
| Python clients with full uploads: close to blend p99 | SDK 0.400, 0.381, 0.380 s. Plain 0.844, 0.741, 0.960 s. Every history passed |
| A restart under 4,000 sites, 90% without backoff (one run) | Last blend 25.1 s after the close, and no site missed the next round. [0.3.1](figures-of-0.3.md#clients-without-backoff) took 18 to 20 s |
| The same with 12,000 (one run) | 63.3 s, and the history passed. **4,554 sites missed the next round,** against 12% to 22% with 0.3.1. Whether the version or the machine causes that is unknown |
| Commands on the cold start's twelve nodes, with a million sites (one run) | `rounds replay` 22.4 s with `fedapa` and 24.5 s with another `peer_count`. `sites list --health` 23.8 s. **`backup --without-secrets` was stopped unfinished after about 440 s.** The cause was not examined |
| `sites enroll` of a million (one run) | **332 s,** against [129 s earlier](site-settings.md). Two clusters' files were being written to the same disk. The run's timeout then ended it, so the manual keeps the earlier times of `sites configure` and `join-token` at this size |

The reconnection storm of Python clients was not repeated with 0.4.0.

## Clients without backoff

One run of 0.4.0 was worse than [the earlier runs of 0.3.1](figures-of-0.3.md#clients-without-backoff), so 381daf9b then ran alternately with a183d6f6.

```sh
python benchmarks/recovery.py --cores-per-node 1 --processes 22 --outage 5 --plain-fraction 0.9 \
    --plain-retry-delay 0.02 --sites 12000 --plain-timeout 2
```

| Version | Run | Last blend, s | Missed the next round | Late blends | Steal time, s |
|---|---|---|---|---|---|
| 0.3.1 | 1 | 75.8 | 59% | 2,734 | 49.6 |
| 0.4.0 | 1 | 69.1 | 55% | 690 | 4.5 |
| 0.3.1 | 2 | 33.9 | 17% | 0 | 0.3 |
| 0.4.0 | 2 | 87.4 | 72% | 4,050 | 182.0 |
| 0.3.1 | 3 | 71.2 | 43% | 1,138 | 73.7 |
| 0.4.0 | 3 | 65.2 | 40% | 13 | 2.3 |

The ranges overlap, but with little steal time 0.4.0 took 65 and 69 s, against 34 s in one run. It had 123,000 to 157,000 timeouts, against 8,000 to 43,000, and about half as many
connection errors. That suggests a regression. Its cause was not examined.
