# The test of an interrupted removal had two races

**Found by** a review of the tests for races. To imitate a faster machine, the nodes' periodic steps ran
two to four times less often, with a heartbeat every 1.1 s.
`test_dead_node_is_removed_instead_of_the_one_whose_removal_waits_for_it` then failed in 5 of 20 runs
with "only 1 of the 2 remaining aggregators are ready". With the real interval of 0.4 s, all 30 removals
were accepted, but one came only 0.43 s after the nodes were ready.

**Cause.** The test waited for `/readyz`, whereas a node judges a removal by the others' last heartbeats.
It also requested the status right after it had killed a node. That request waits for a read of the log,
and has one attempt of 1.5 s. After 12 kills of the leader it took 0.5 to 1.0 s, but in 1 of 20 further
runs of the test it timed out.

**Fix.** Before each removal, the test polls until every live node knows which nodes are ready, and
repeats a poll that gets no answer. Its assertions are unchanged.

**Test.** The same test passed 20 of 20 runs with the longer intervals.
