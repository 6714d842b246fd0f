# What the fixes of 0.4.0 cost in speed

**Question.** The [commit record](commit-record.md), the [leadership monitor](slow-nodes.md), the [close rule](close-rule.md)
and [algorithm version 5](algorithm-version-5.md) all touch the path of an upload or a blend. Work on speed needs to know
where it starts.

**Method.** `a183d6f6` and `0e169a41` ran alternately, three times each, on a 32-core AMD EPYC virtual machine that ran
nothing else. Three nodes of 4 cores served 4,000 sites with full uploads.

```sh
python benchmarks/ingest.py --cores-per-node 4 --processes 12 --seconds 6 \
    --rates 500 12000 5000 19000 --uploads new new unchanged unchanged
python benchmarks/round_latency.py --cores-per-node 4 --uploads full --processes 20 --interval 5 \
    --warmup-rounds 2 --rounds 2
```

| Figure, for each run in order | 0.3.1 | With the fixes |
|---|---|---|
| Seconds for which the virtual CPUs waited for the host | 223, 177, 72 | 241, 52, 35 |
| Median receipt at 500 a second, ms | 27, 43, 26 | 22, 20, 17 |
| New uploads a second, of 12,000 offered | 3,162, failed, 6,059 | 5,679, 6,657, 6,657 |
| Unchanged uploads a second, of 19,000 offered | failed, failed, 3,613 | failed, 4,148, 3,869 |
| Receipt p99 of SDK sites, s | 0.22, 0.20, 0.16 | 0.31, 0.27, 0.21 |
| Close to blend p99, s | 0.59, 0.58, 0.47 | 0.72, 0.52, 0.51 |
| CPU seconds of the three etcd members | 15, 15, 18 | 6, 7, 7 |
| CPU seconds of the three state processes | 40, 40, 41 | 38, 42, 44 |

The ingest benchmark exited with an error in the three runs in which the host was busiest, with both versions. Its message
was not kept, so the cause is unknown. Every run of the second benchmark passed the history checker.

**Result.** The host's load differed too much between runs to settle small effects. Throughput did not fall. A receipt under
light load is faster, and etcd does under half of its former work, because reads no longer reach it. The p99 of receipts in a
round's burst was higher in each pair, by 0.05 to 0.08 s. In the one quiet pair, a blend was 0.04 s later.

The changes were measured together. The entries above have each one's own figures.
