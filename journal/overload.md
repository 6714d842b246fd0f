# Overload of a link, a disk or the CPU

This replaces the admission of [upload-path.md](upload-path.md#overload), and the limit on paced batches of [batch-spacing.md](batch-spacing.md).

## The problem

At five times the capacity of any one resource, receipts should stay at 80% of that capacity. Slow links and disks
[gave almost none](bugs/bug-burst-collapses-slow-links.md). **Links and disks now meet the target, and the CPU does not.**

Each figure is **one run** on a 32-core AMD EPYC virtual machine with a load of 35 to 80, whose speed varied by up to three times. The sites follow the
SDK's `RetryPlan`. A rate is the mean from the burst's start until 90% of it has receipts, or else until the run's end. Every receipt was compared
with its upload. Most runs were ended before the comparison with the manifest. The runs with slow reads precede the last change of the window's target. Add `--node-python` for the nodes of 0.4.0.

```sh
python -m benchmarks.overload --sites 2500 --rates 30 500 30 --seconds 1 5 44 --processes 1 --link-mbit 12
python -m benchmarks.overload --sites 2500 --rates 30 500 30 --seconds 1 5 39 --processes 1 --disk-mb 2.2
python -m benchmarks.overload --sites 3000 --rates 60 1000 60 --seconds 1 3 21 --processes 2 --disk-read-mb 3 --uploads deltas
python -m benchmarks.overload --sites 9000 --rates 200 6000 200 --seconds 2 2 20 --processes 2 --one-core
```

| Receipts a second | Capacity | 0.4.0 | Now | Latency is normal again |
|---|---|---|---|---|
| Links | 97, without the log's traffic | 25, and 6 at the end | 81 | Not within 44 s of the burst. Its backlog alone needs 37 s at that capacity |
| Disk writes | 101 | 7, and 0 at the end | 98 | After 29 s, with the backlog |
| Disk reads | 140 to 210 | 188, with 28 to 70 for the first 12 s | 311, because some are stored again | After 11 s |
| CPU, three nodes on one core | 1,250 to 1,700, with 500 sites and few refusals | 714 | 707; 856 with the last two changes below | After 8 to 12 s |
| The same while the machine was much slower | Not measured | 293 | 290 | Not within 20 s |
| The same with three busy processes on the core, unchanged uploads | Not measured | 79 | 78 | Not within 27 s |

`benchmarks/ingest.py --cores-per-node 1 --processes 3 --connections 1200 --sites 2000 --rates 30 600 8000 --seconds 6`, alternately:

| | 0.4.0 | Now |
|---|---|---|
| Median receipt at 30 a second, ms | 12.8, 13.1 | 12.1, 12.4 |
| At 600 a second | 31, 36 | 28, 30 |
| Receipts a second, of 8,000 offered | 3,909, 3,305 | 4,862, 4,263 |

## The design

One measurement, the duration of a node's quorum writes, sizes a window in bytes. It covers links, disks and the storage process.
Uploads beyond the window wait in the batcher, where a timeout or a copy wastes no write. The batcher refuses what exceeds two windows.
The front end keeps only the rule for its own CPU time.

| Change | Gain |
|---|---|
| The window, timeouts that follow progress, and no write after a copy's commit | Links from 25 to 76, disks from 7 to 96. The queue still outlasted the 8 s of a call |
| The batcher refuses | No such timeouts. The rates did not change |
| No writes to a node that is 1 s behind its quorum | Links from 70 to 75 |
| An aggregator's prefetch asks other nodes only every 10 s | From 75 to 78. A trial without any such fetch gave 84 |
| A lower target for the window | From 78 to 81, and admitted uploads take 2 s instead of 5 |
| [A skipped read-back shows no loss](bugs/bug-slow-reads-look-like-losses.md) | Disk reads from 111 to 293 |
| Paced batches have up to 128 uploads under a CPU shortage, instead of 48 | Probably the 25% in the last table. Not timed by itself |
| The SDK opens no third connection after two refusals | 2,000 handshakes a second became under 300, and 707 receipts 725 |
| Retries at 4 times the rate of commits, instead of 2 | From 725 to 856. We use 3, because 4 costs throughput in a model of a lasting overload of 1.5 times |

## Later checks

| Question | Result |
|---|---|
| Does the rate return after writes of over 3 s have kept the window minimal? | Yes. 60 uploads a second were offered to links of 0.6 Mbit/s for 20 s. Within 5 s of their recovery, the backlog had receipts, and the p99 was 0.13 s again. One run |
| Is the capacity of such a link used? | No. It gave almost no receipts of a possible 3 a second, because one minimal window takes it over 3 s |
| How long does an admitted upload wait? | Under 1.5 s at 2 and 5 times the capacity, in `tests/unit/ingest/test_overload.py`. With 0.4.0's single queue, the bound was 0.41 s |
| Does the window make the spacing and pacing of batches redundant? | No: it bounds bytes, and they bound the batches' fixed cost. Without them, 1,200 uploads a second saturated nodes of one core instead of using 86%. The median was 71 and 80 ms instead of 48 and 46, and the p99 619 and 284 ms instead of 186 |
| Does the model of `test_admission.py` hold for a dearer refusal? | Only just. At 1.5 times the capacity, its worst second has 615 receipts if a refusal costs a sixth, 586 at the measured 150 of 850 microseconds, and 500 at a quarter. The test asks for 600. Retries at twice the rate of commits give 667, 638 and 500, but lengthen a burst by a tenth |

## What failed

| Trial | Result |
|---|---|
| A limit in each front end, by Little's law from each commit's time in the batcher | The first such commit came 2.5 s into the burst, by when 18 s of work was queued |
| Every batch at most a quarter of the window | It divided batches that the window had room for: 1,065 receipts a second at the CPU's limit, against 1,546 |
| Each write in the minimal window counts as the link's latency | A queue then raised the target, and calls timed out again |
| An aggregator stores what it prefetches | Links from 75 to 81, but it would also write beside the repair of an empty disk |
| Retries at half the rate of commits, as in 0.4.0 | With `Retry-After` at 10 s for most sites, 100 to 300 receipts a second of 3,500 for 14 s |
| 1 or 16 refusals for each admitted upload | 714 or 350 receipts a second during the burst, but 677 and 655 over its backlog |
| 4 refusals up to a delay of 1 s, and fewer beyond | 665, against 767 with 4 throughout |

## What stands in the way

**A refusal costs a sixth of an upload:** about 150 of 850 microseconds, on nodes of one core. The front end must read and decrypt the body to keep
the connection. Its profile is flat, with 56% in Python, 19% in OpenSSL and 13% in the kernel. Four refusals for each receipt leave 60% of the
capacity, and the SDK asks two nodes, so refusing the excess cannot give 80%. With fewer refusals, uploads wait in their sockets until sites
send copies, which cost more than refusals do. `Retry-After` is limited to 10 s, so a longer backlog is refused repeatedly.

**With little CPU time, fixed costs starve the front ends.** With a sixth of a core for each node, the state process, etcd and the storage process
took 83% of it for 26 receipts a second each.

**Not tried:** serving the newest sockets first and leaving the rest unread, and a round whose uploads all come in its last seconds. The higher
saturated median of [costs-of-0.4.1-fixes.md](costs-of-0.4.1-fixes.md) was not isolated. It does not show on nodes of one core, where both releases have 1.0 to 1.1 s.
