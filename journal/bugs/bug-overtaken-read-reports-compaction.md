# A current node answered 503 "etcd was compacted past checkpoint"

**Found by** an independent test with delayed links, once and for 1 s. A scripted race then reproduced it.

**Cause.** While the follower's read was delayed, the node's own appends applied later entries, and the log
was compacted. The read was refused, and the node found no checkpoint ahead of its state, which it took for a
gap in the log.

**Fix.** If the state has advanced since the read began, and is not behind the checkpoint, the node reads again.

**Test.** `test_a_compacted_read_is_no_failure_if_an_append_has_overtaken_it` in
`tests/unit/control/consensus/test_follower.py`.
