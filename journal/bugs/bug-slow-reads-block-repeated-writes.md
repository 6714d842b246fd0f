# Slow reads blocked every write behind a repeated upload

**Found by** the fault matrix. After a restart with reads of 0.4 s, most of 120 sites missed each round, and uploads timed out after 8 s.

**Cause.** So that [retries take no space](../../docs/architecture.md#the-data-directory), a node reads back a record that its segment already has. It holds the segment's lock meanwhile. Slow uploads
are sent to a second node, whose copies then made every write wait for such a read. The first guess was the new write window, but a window of 64 MB changed nothing.

**Fix.** After such a read has taken over 0.25 s, repeated records are written again for 10 s, as in 0.4.0. On a disk that is this slow, retries can therefore take space again.

**Test.** `test_workers_load_from_slow_aggregators_after_every_node_restarts` in `tests/faults/test_recovery.py` failed four of four runs before, and passed two of two. `tests/unit/storage/test_segments.py` has the rule.
