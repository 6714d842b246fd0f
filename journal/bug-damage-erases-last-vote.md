# Damage that erases a vote gives etcd two leaders in one term (open)

**Found by** a first version of the test for [a reused log index](bug-unwitnessed-entry-reuses-index.md).

**Symptom.** Node 1 is down while nodes 2 and 3 elect a leader and commit maintenance entries. Node 3 is paused, and
node 2's disk is rolled back to before its vote, which stands in for the damage. Nodes 1 and 2 acknowledge an upload.
When node 3 resumed, it answered 404 for it in 2 of 3 runs. All 3 runs ended with 503 on every node; each had only four
rounds of lookups, 3 s apart.

**Cause.** In all 3 runs, both elections had the same term. Raft identifies an entry by its term and index, and
`Continuity` verifies only when the term rises, so neither notices two different logs.

| Option | Verdict |
|---|---|
| A witness records its vote in `wal-head` | It already does: a vote precedes the term's entries in the log. The erased term has no witness |
| Verify an unwitnessed newest item on every page | Not built. It would replace the 404 by a 503, but etcd's members would still take each other's entries for their own |
| Before a start, append a `HardState` with the next term and a vote for the member itself | Prototype: in 3 of 3 runs the second election had a later term, and all 45 lookups answered 200 |

**Why it is open.** The prototype wrote the record from the test, into an intact log, on etcd 3.4.23. A node would have
to write into etcd's log at every start without a quorum of the others; with a quorum, the record would depose a healthy
leader. It would first have to cut off a torn end as etcd does, and to skip as many terms as damage can erase. A mistake
would damage every member's log after one power failure, which is worse than this bug. None of that is built or tested.

**Test.** `test_damage_to_a_vote_of_the_last_second_is_noticed`, expected to fail.
