# What the durability fixes of 0.3.1 cost

Two fixes put more disk work before an acknowledgement. Each aggregator reads an unchanged upload from
its device, past the page cache, and a one-node cluster flushes a second file for each commit.

43b5fc9 (0.3.0) and b0d1df8 ran alternately on an otherwise idle 32-core virtual machine, three times each
after one warm-up:

```sh
python benchmarks/ingest.py --cores-per-node 4 --processes 12 --seconds 6 \
    --rates 12000 5000 19000 50000 --uploads new unchanged unchanged new
python benchmarks/ingest.py --nodes 1 --cores-per-node 4 --processes 12 --seconds 6 --rates 500 12000
```

| Nodes, uploads, offered a second | Receipts a second, 0.3.0 | After | Receipt p99 in ms, 0.3.0 | After |
|---|---|---|---|---|
| 3, new, 12,000 | 9,216, 8,359, 9,310 | 8,102, 8,737, 2,546 | 684, 1,218, 566 | 870, 589, 4,290 |
| 3, new, 50,000 | 9,234, 8,864, 7,731 | 7,818, 7,700, 3,270 | 2,145, 1,583, 1,962 | 1,733, 1,921, 4,890 |
| 3, unchanged, 5,000 | 4,984, 4,970, 4,976 | 4,205, 4,691, 1,251 | 56, 44, 83 | 522, 469, 3,061 |
| 3, unchanged, 19,000 | 18,823, 18,911, 18,710 | 4,841, 4,764, 714 | 96, 96, 126 | 1,279, 1,537, 8,618 |
| 1, new, 500 | 487, 500, 494 | 500, 503, 499 | 14, 15, 44 | 14, 21, 30 |
| 1, new, 12,000 | 10,076, 11,032, 3,955 | 9,532, 9,491, 8,681 | 1,104, 757, 1,858 | 1,170, 1,164, 1,443 |

In the third pair, other tenants of the host took CPU time: the virtual CPUs waited 73 s and 694 s, against
under 2 s in the other runs. Those figures are listed, but say little about the code.

Unchanged uploads fell to a quarter of their rate, and new ones by up to 15%. The fix stays, because the
earlier rate counted copies that nobody had read. 4,000 sites send about 7 uploads a second.

## With witnessed receipts

392c1ad also [waits for witnesses](bugs/bug-damaged-wal-tail.md). The first command ran again, without a warm-up:

| Uploads, offered a second | Receipts a second, 0.3.0 | After | Receipt p99 in ms, 0.3.0 | After |
|---|---|---|---|---|
| New, 12,000 | 5,946, 8,206, 7,680 | 6,432, 7,002, 6,276 | 1,961, 752, 1,007 | 1,109, 904, 1,174 |
| New, 50,000 | 7,247, 8,522, 6,701 | 5,209, 6,117, 5,587 | 2,363, 1,815, 2,345 | 1,935, 1,943, 2,527 |
| Unchanged, 5,000 | 4,994, 5,002, 5,014 | 3,392, 3,794, 3,330 | 72, 84, 110 | 661, 587, 564 |
| Unchanged, 19,000 | 18,826, 18,942, 18,746 | 3,785, 4,050, 3,890 | 123, 130, 248 | 1,637, 2,026, 2,581 |

## From the close to the blend, and a node's start

43b5fc9 and 33a4520 ran alternately, with the commands of [the performance page](../docs/performance.md).
Every history passed its check. The virtual CPUs waited for the host's for 11, 47 and 604 s in the runs of
0.3.0, and for 112, 30 and 711 s in the others, so the second pair is the fairest.

| Figure | 0.3.0 | After |
|---|---|---|
| Close to blend p99 in s, SDK | 0.40, 0.40, 0.59 | 0.48, 0.40, 1.05 |
| The same, plain clients | 0.73, 0.75, 1.26 | 1.14, 0.89, 8.81 |
| Receipt p99 in ms, SDK | 70, 108, 869 | 172, 123, 1,515 |
| The same, plain clients | 102, 115, 294 | 282, 152, 5,558 |
| Start to ready in s, one node | 2.26, 2.34, 2.74 | 2.82, 2.21, 2.95 |
| The same, all nodes | 2.60, 2.53, 2.88 | 2.97, 2.47, 3.01 |
