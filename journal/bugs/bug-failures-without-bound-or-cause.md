# Some failures had no bound, or hid their cause

**Found by** a review of the node's failure handling, from reading. A test then showed each.

| Defect | Fix | Test in `tests/unit/` |
|---|---|---|
| On a stalled disk, the executor kept every cancelled call with its arguments | At most 256 calls are submitted. The others wait in the event loop. Refusing them was rejected, because a busy disk would then look failed | `runtime/test_threads.py` |
| The search for a local checkpoint could stop the log follower for good | It ends after 30 s in which no read returned. A fixed limit would lock out a large checkpoint on a slow disk | `replication/test_stalled_reads.py` |
| A read for another node ended only with its connection | It ends after 30 s | The same |
| A request with new node keys waited for the disk and the front ends without a limit | It gets 503 after 20 s. The write keeps the lock, so no second one overlaps it | `routes/test_stalled_keys.py` |
| A refusal by etcd was reported only as a silent majority | The error names it, unless its gRPC code is that of an outage | `control/state/test_etcd_refusals.py` |
| A message that could not be encoded cost the up to 31 others of its frame | Only it is dropped, and logged | `serving/ipc/test_channel.py` |
| After a handler's error in a backlog, a channel handled messages twice | It closes, as after any other error of a handler, and the front end restarts | The same |
| A node that served, but could not reach the others' `peer_port`, stayed responsible for the report | A ready aggregator comes first | `rounds/test_first_aggregator.py` |
