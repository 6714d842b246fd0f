# Slow flushes on a majority stop receipts, and often closes

- **Found by** an independent test of the cluster's core, which delayed every flush with strace.
- **Symptom:** with 1.2 s on two of three aggregators, one run of 75 s had no receipt and no close, and another had five closes. With 0.6 s on all three, rounds closed, but most uploads got 503. Nothing was lost, and existing blends were served. 0.4.0 behaves alike.
- **Probable cause:** a write to etcd waits for several flushes in a row, and each call has a fixed 3 s. After one timeout, a node refuses every upload and close until its next read succeeds. A flush also outlasts etcd's default election timeout. An election timeout of 5 s let rounds close, but gave few receipts.
- **Open.** No fix was tried. A longer fixed timeout would delay the 503 of every cut-off node. The timeout would have to follow the flush times that the heartbeats already carry, and so would the election timeout, which etcd reads only at a start.
- **Test:** none, because the outcome varies between runs, so a strict expected failure would be intermittent.
