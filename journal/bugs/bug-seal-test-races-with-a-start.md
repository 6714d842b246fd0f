# A test of `recover` depended on which node started first

**Found by** a review of the fault tests. `test_a_node_that_was_down_during_a_seal_keeps_what_it_had_confirmed[4]` had failed 2 of 9 runs
while a starting node searched its own disk for a checkpoint after 0.1 s. That search was removed, but a pause of 4 s in the start of
node1 still made the test fail.

**Cause.** The test was wrong. It assumed that the others had deleted the close, but a restarted node serves its whole record file until it has
loaded its state. If etcd does not answer within 3 s, the lagging node loads its own checkpoint, and can then replay the missed round from that file.
`recover` rightly keeps both receipts in that case, so the expected note about a lost one is absent.

**Fix.** The node that supplies the entries loads its state before the lagging node starts. The assertions are unchanged.

**Test.** It passed with a pause of 4 s in the start of the lagging node's etcd member, and five of five times on two busy cores.
