# A node without its peer_port held polls that it could not answer

**Found by** an independent test of the clients. The example client's polls stayed on a node that
followed the log, but could fetch no upload.

**Cause.** Polls were refused only when the node lost the commit log.

**Fix.** After 5 s without heartbeats from a majority, a node refuses the polls that it holds.

**Test.** `test_a_node_that_cannot_exchange_records_ends_its_polls` in `tests/faults/test_balancer.py`.
