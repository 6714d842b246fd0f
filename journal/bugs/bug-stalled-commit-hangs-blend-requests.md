# On one node with a stalled disk, blend requests hung

**Found by** an independent test of failure handling. With writes frozen and a close due, neither a
fetch nor a poll with `wait=2` got any response in 70 s.

**Cause.** `SqliteLog` ran reads on the thread of the stalled append. `LogFollower.synchronize` had no
timeout, and a poll's timer starts only after it.

**Fix.** The log keeps its last page in memory, and answers reads at the head from it. That is
linearizable, because an unfinished append has been returned to nobody. A second SQLite connection would
not do: it sees a committed row before the head file records it. An append fails after 10 s, and may
still commit, as with etcd. A caller of `synchronize` fails after 10 s with either log, which covers the
load of a checkpoint from a stalled disk.

**Test.** `tests/unit/delivery/test_stalled_disk.py`, and
`test_a_request_ends_while_every_read_hangs` in `tests/unit/control/consensus/test_follower.py`.
