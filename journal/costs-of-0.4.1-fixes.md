# What the fixes of 0.4.1 cost

The fixes of 0.3.1 cost a quarter of the upload rate, so we measured these before going on. Each journal entry has the cost of its own change.

`benchmarks/ingest.py --cores-per-node 4 --rates 2000 16000 --seconds 10` ran alternately with fa35f7f7 and 78a62bd2, three times each, on 32 otherwise idle cores.

| | 0.4.0 | 78a62bd2 |
|---|---|---|
| Receipts a second, of 16,000 offered | 11,948; 13,654; 15,320 | 13,881; 11,664; 13,704 |
| Median receipt then | 560; 278; 190 ms | 487; 618; 536 ms |
| Median receipt at 2,000 a second | 20; 18; 19 ms | 22; 24; 20 ms |
| CPU time of a node at 2,000 a second | 17.0 to 19.6 s | 15.7 to 17.3 s |
| CPU time of the whole run, with the driver | 320 to 322 s | 331 to 339 s |

The median rate is the same, but the runs vary by more than a loss of 10% would. The whole run takes 5% more CPU time, and receipts are a little slower.
The new [spacing of batches](batch-spacing.md) and [the TLS engine](node-tls.md) are the likely causes; we did not separate them.
