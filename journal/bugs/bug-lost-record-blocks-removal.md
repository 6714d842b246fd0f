# After a lost record, the removal of a dead node never ended

**Found by** an independent test of the cluster's core. All three nodes had reported one upload as lost.
One then died, and `nodes remove` waited for good.

**Cause.** A record counts as lost only when every aggregator has answered, and each repair asked anew.

**Fix.** A node remembers which records every aggregator has lacked. It still looks for them, but no
backfill waits for them. It does wait if the absent node never answered:
that disk may hold the only copy. Ignoring a node that is being removed was rejected for the same
reason.

**Test.** `test_a_backfill_waits_for_an_unreachable_node_unless_it_lacked_the_records` in
`tests/unit/control/archive/test_repair.py`.
