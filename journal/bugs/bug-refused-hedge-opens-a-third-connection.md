# A refused upload connected to a third node

**Found by** a benchmark of bursts at five times the capacity, in which sites made 2,000 handshakes a second.

**Cause.** Both nodes refused a hedged upload with `Protoblend-Retry-Here`. After the second refusal, the retry plan took the first node for untried, and retried at once. That node's `Retry-After` had not
passed, so the attempt went to the third.

**Fix.** Under that header, the plan fails over only to a connected node whose `Retry-After` has passed.

**Test.** `test_second_refusal_of_a_hedged_upload_opens_no_connection_to_a_third_node` in `tests/unit/site/client/test_failover.py`.
