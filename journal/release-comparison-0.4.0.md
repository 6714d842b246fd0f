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
