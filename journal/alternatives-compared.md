# Version 0.4.0 against its first commit, PostgreSQL and Flower

## The question

The goal is twice the speed of the best alternative. No other product does the whole job, so each half has its own:
PostgreSQL with synchronous standbys stores uploads durably, and Flower runs a federated round. Neither had been timed
beside the data path of 0.4.0, and neither had 89680d0, the first commit that did the job.

## Method

Commits 89680d0 and eab920bf ran alternately, three times each, on an otherwise idle 32-core AMD EPYC virtual machine. PostgreSQL 15 and
Flower 1.47.0 ran within each run of eab920bf. The servers had 12 cores, and the virtual CPUs waited at most 2.6 s in a run.

| Load | Command |
|---|---|
| Uploads | `python benchmarks/ingest.py --cores-per-node 4 --processes 8 --rates 16000 --seconds 10` |
| The same on 89680d0, whose driver is closed-loop | `python benchmarks/ingest.py --cores-per-node 4 --processes 8 --seconds 2 --uploads 30000` |
| PostgreSQL | `python -m benchmarks.alternatives.postgresql_writes /usr/lib/postgresql/15/bin --seconds 6` |
| 4,000 SDK sites | `python benchmarks/round_latency.py --cores-per-node 4 --processes 20 --interval 6 --rounds 2` |
| A whole round of 1,000 sites | `alternatives.flower_round --uploads full --rounds 3 --flower-cores 2`, [as before](flower-comparison.md) |

## Each run

| | 1 | 2 | 3 |
|---|---|---|---|
| New 21 KB uploads a second: eab920bf, 16,000 offered | 12,937 | 15,467 | 14,826 |
| 89680d0 | 1,761 | 2,165 | 2,421 |
| PostgreSQL, 32 clients | 4,377 | 5,956 | 5,234 |
| PostgreSQL, 128 clients | 4,514 | 5,503 | 5,801 |
| Close to blend p99, s: eab920bf | 0.300 | 0.270 | 0.304 |
| 89680d0 | 1.056 | 1.269 | 1.129 |
| Whole round, median of three, s: eab920bf | 0.455 | 0.415 | 0.459 |
| Flower | 1.918 | 1.840 | 1.846 |

Run by run, protoblend stored 2.9, 2.6 and 2.6 times as many uploads as PostgreSQL with its better count of clients, and its round
was 4.2, 4.4 and 4.0 times as fast as Flower's.

## What the figures do not show

- The upload rates are capacities under overload, and the latencies of those runs were not recorded. This driver has 4,000 sites on
  open connections, and gives higher rates than [the fleet's driver](upload-path.md).
- PostgreSQL had no TLS, validation or duplicate check, and protoblend had all three. Each insert was its own transaction, as a
  request of one site would be. A service that batches inserts was not built, and would be faster.
- 89680d0 could not keep up with rounds of 6 s: it refused about 6,000 uploads in a run as too late, and had no warm-up round.
- Flower's benchmark no longer started, because it imported a constant that had been removed. The suite cannot run it, since
  Flower is no dependency.
