# The time between two batches

This replaces the spacing of [receipt-latency.md](receipt-latency.md) and [upload-path.md](upload-path.md). Their pacing stays. [overload.md](overload.md) replaces the limit on paced batches.

## The problem

Five rules set the time between two batches of uploads, and the longest won:

| Rule | Time |
|---|---|
| Node count | 3 ms for each other node, and quadratic above seven |
| Minimum | 8 ms, except in a one-node cluster |
| Size | 3.5 ms times the square root of the previous batch's size, except in a one-node cluster |
| Busy | 40 ms while two batches are in flight |
| Pacing | Up to 300 ms for a small batch, during a shortage of CPU time or in a large fleet |

Minimum, size and busy all estimate one thing: whether another batch is worth its fixed cost now.

## The options

| Option | Rule, beside pacing |
|---|---|
| Five rules | As above, in fa35f7f7 |
| Constant | 4 ms for each other node |
| Uploads | Node count, plus 2 ms times the square root of the other nodes times the uploads in flight |
| Uploads, all paced | The same, and pacing delays every batch that is not full |
| **Batches** | Node count, plus 15 ms for each batch in flight |

Each cell is **one run**: a receipt's p50 and p99 in ms, and the nodes' CPU time for an upload in ms. The machine was a 32-core AMD EPYC virtual
machine with a load of 50 to 90, so the p99 and differences under about 15% are noise. The runs above a table's last two rows were 30 minutes earlier.

Three nodes of one core, with `benchmarks/ingest.py --cores-per-node 1 --processes 2 --sites 3000 --connections 1000 --seconds 5`:

| Uploads a second | 30 | 200 | 1,200 | 2,700 | Receipts a second at 2,700 |
|---|---|---|---|---|---|
| Five rules | 19, 52; 28 | 44, 174; 13.2 | 98, 336; 2.0 | 191, 1,022; 1.20 | 2,494 |
| Constant | 19, 64; 31 | 56, 316; 13.0 | 93, 209; 1.9 | 274, 839; 1.19 | 2,543 |
| Uploads | 16, 53; 29 | 48, 439; 14.6 | 88, 286; 2.2 | 141, 718; 1.18 | 2,535 |
| Uploads, all paced | 19, 80; 31 | 57, 454; 13.8 | 87, 256; 2.0 | 272, 1,116; 1.23 | 2,396 |
| Five rules | 16, 66; 25 | 50, 685; 12.9 | 103, 487; 2.2 | 309, 1,417; 1.38 | 2,146 |
| **Batches** | 13, 40; 23 | 34, 248; 12.5 | 79, 204; 2.0 | 125, 1,775; 1.19 | 2,429 |

These nodes are nearly saturated from 200 uploads a second on, which hides the options' differences. The next cases have idle cores. In the
first, `benchmarks.fleet_load --sites 1000 --interval 12 --mode new --rate 300` ran behind the proxies of `tests/support/faults/network.py`.

| | Three nodes, 40 ms round trip, 300 a second | One node of 2 cores: 200 | 1,200 | 4,000 |
|---|---|---|---|---|
| Five rules | 198, 250; 6.4 | 9, 34; 4.4 | 16, 52; 0.99 | 97, 379; 0.49 |
| Uploads | 184, 320; **8.0** | 10, 44; 4.4 | 20, 55; **1.43** | 27, 213; 0.47 |
| **Batches** | 210, 295; 6.1 | 11, 46; 4.2 | 14, 52; 1.17 | 8, 38; 0.37 |

## The decision

**A wrong guess:** the uploads in flight seemed to cover the busy rule, because a slow link raises their number too. At a low rate they are too few,
and that option cost 24% and 44% more CPU time where the busy rule had applied.

The batches in flight cover all three rules. Their number is the commit's duration divided by the spacing, so the spacing settles near the square
root of 15 ms times that duration. That is 55 ms for a commit of 0.2 s, whether the rate, the link or the disk causes it. When the last batch ends, the next
need not wait, so a client that waits for each receipt is not slowed.

Pacing stays, with its limit on the batch's size. It acts on what no count of batches shows: cores that handshakes or the kernel need, and a large fleet's
steady uploads, whose CPU time it [cut by two thirds](storage-process.md#what-each-change-gained). Without the limit, the last column above was no better, and an
[earlier trial](receipt-latency.md#decision) lost 5% of the receipts.

Nodes of 4 cores near their capacity were not compared in these runs.
