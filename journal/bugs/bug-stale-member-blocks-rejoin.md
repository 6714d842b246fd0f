# A member that was cut off from the quorum blocked a rejoin

**Found by** the fault tests.

**Symptom.** Of five nodes, one reaches only a node with an empty disk. That node repeats its rejoin every
5 s until the partition heals.

**Cause.** A new etcd member takes its identifier from the first member that answers, in the order of their
URLs. The stale member gives out the removed one. It cannot be left out of `--initial-cluster`, which etcd
compares with the member list.

**Fix.** After one failed attempt, the joining node announces its learner in its heartbeats. Each other
node makes a linearizable read through its own member, which then knows the learner. If the read fails, it
stops the member until the learner has started. The joining node waits up to 10 s for these confirmations.
The first attempt has no handshake, so an ordinary rejoin never stops a member that is only slow.

**Second fix.** The stale member's node must hear the announcement. It does not if it is paused, runs
0.3.0, or is reachable only at etcd's peer port. If any aggregator has not confirmed, the joining node now
writes the learner's empty write-ahead log itself, with the identifiers that the admission returned. etcd
then asks no member, and the leader contacts it. etcd does not document this, and it ran only on 3.4.23. So it
does not replace the handshake, and every second attempt goes without it.

**Test.** `tests/faults/test_stale_member.py`.
