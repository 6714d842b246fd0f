# Slow reads blocked every write behind a repeated upload

**Found by** the fault matrix. After a restart with reads of 0.4 s, most of 120 sites missed each round, and uploads timed out after 8 s.

**Cause.** So that [retries take no space](../../docs/architecture.md#the-data-directory), a node reads back a record that its segment already has. It holds the segment's lock meanwhile. Slow uploads
are sent to a second node, whose copies then made every write wait for such a read. The first guess was the new write window, but a window of 64 MB changed nothing.

**Fix.** For 60 s after such a read has taken over 0.25 s, a repeated record is written again without a read, until the segment has four copies of it.

The first fix had no limit on copies. A review found that [retries could fill a slow disk](bug-retries-fill-healthy-disk.md) again. Its backoff of 10 s also
let a read block each node's writes in every second round. One run of each rule, side by side on seven cores, in the test below:

| Backoff | Copy limit | Reads over 0.25 s | Their total time on three nodes | Timeouts of sites |
|---|---|---|---|---|
| 10 s | None | 8 | 23 s | 218 |
| 60 s | 2 | 36 | 42 s | 158 |
| **60 s** | **4** | 7 | 5 s | 145 |

Trusting a recently written copy without a read would store nothing twice, but a silently damaged copy would then count toward the quorum.

**Test.** `test_workers_load_from_slow_aggregators_after_every_node_restarts` in `tests/faults/test_recovery.py` failed four of four runs before, and passed two of two. `tests/unit/storage/test_segments.py` has the rule.
