# No blend is served while a majority's disks stall

**Found by** an independent test of failure handling. With writes to two of three disks frozen, the
third node answered 503 until they resumed. The guarantees said that blends are still served.

**Cause.** A node reads the commit log with a majority before it serves a blend. An etcd member that
waits for its disk confirms no read.

**The sentence could not hold.** Take nodes A, B and C, and two runs in which C is first cut off.

1. A and B close a round, serve its blend and revoke a token.
2. Nothing happens.

In both, the disks of A and B then stall for reads and writes, their processes restart, and the cut
ends. What happened in the first run is now only on the stalled disks, so C receives the same messages
in both runs. If it serves its last blend in the second, it does so in the first. That lowers a version,
against P3, and accepts a revoked token. A lease does not help, because it must end before A and B may
commit.

This proves nothing for a stall in which every process stays alive. Two ways to serve in that case were
considered:

| Option | Result |
|---|---|
| Read every member without a quorum, and serve if none is ahead | Tried once with etcd 3.4.23 under up to 10 uploads a second. The two frozen members answered 0 of 10 such reads from 3 s to 23 s after the freeze |
| Copy each index into the memory of a majority of nodes before any use, and read that | Not built. It is a second quorum protocol, with its own membership, on the path of every close and revocation |

**Decision.** The bug stays open, and the guarantees now count such a majority as unreachable: sites
keep their last blend. No round can close meanwhile, so only a site that had not yet fetched its blend
waits. [Full disks](bug-full-disks-stop-blends.md) and
[a one-node cluster](bug-stalled-commit-hangs-blend-requests.md) are fixed.

**Test.** `test_last_blend_is_served_while_a_majority_cannot_write` in
`tests/faults/test_unwritable_disks.py` is expected to fail. `test_disks_of_a_majority_fail` in
`tests/faults/test_failing_disks.py` now requires the blend from every node, for faults that leave etcd
able to write.
