# No blend was served while a majority's disks stalled

**Fixed in 0.4.0** by [the commit record](../commit-record.md). The text below describes 0.3.1. The test is now
`test_last_blend_is_served_after_a_restart_of_the_stalled_majority`.

**Found by** an independent test of failure handling. With writes to two of three disks frozen, the
third node answered 503 until they resumed. The guarantees said that blends are still served.

**Cause.** A node reads the commit log with a majority before it serves a blend. An etcd member that
waits for its disk confirms no read.

| Option | Result |
|---|---|
| Read every member without a quorum, and serve if none is ahead | Tried once with etcd 3.4.23 under up to 10 uploads a second. The two frozen members answered 0 of 10 such reads from 3 s to 23 s after the freeze |
| A lease | It must end before the others may commit, so it ends during the stall |
| Ask every node for its applied index | One node that is down, even a worker, stops all blends |
| Copy every index to the memory of a majority before it is applied | Each read of the log would wait for other nodes' event loops |
| **Do that only for entries other than receipts** | Chosen. A blend and a token depend on no receipt of the open round |

**Fix.** From feature level 4 on, no node applies such an entry before a majority of the aggregators hold its
index in memory. If a read of etcd fails, a blend request asks the nodes instead. The node serves once a
majority report no index above its own. Two majorities intersect, so no node has then applied a close or a
revocation that this one lacks. A node that lags first fetches the entries from another, each of which keeps
the last 8 MiB that it has read.

**Cost.** One more round trip for each such entry, and a node that reaches no majority at `peer_port` stops
following the log.

**A restarted node cannot count** until it has read the log again. Take nodes A, B and C, and two runs in
which C is first cut off.

1. A and B close a round, serve its blend and revoke a token.
2. Nothing happens.

In both, the disks of A and B then stall for reads and writes, their processes restart, and the cut
ends. What happened in the first run is now only on the stalled disks, so C receives the same messages
in both runs. If it serves its last blend in the second, it does so in the first. That lowers a version,
against P3, and accepts a revoked token.

So no system serves blends after such a restart if the disks stall for reads too.
A third node that was never cut off is no better off: the messages of the first run may only have been slow.

**If only writes stall, this proof does not apply.** A restarted node could report the log index in its `wal-head`, since
every applied close is [witnessed](bug-revocation-without-witnesses.md) by a majority. That was not built. The index
includes receipts that only the stalled nodes' etcd files hold, so under load the third node could not catch up with it,
and a node without etcd cannot load a state to serve from.

**Tests.** `tests/faults/test_unwritable_disks.py` has the first run with and without the restart, and the second, which
is expected to fail. See also `tests/unit/replication/test_log_quorum.py`.
