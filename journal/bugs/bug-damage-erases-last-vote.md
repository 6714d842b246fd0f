# Damage that erases a vote gives etcd two leaders in one term

**Fixed in 0.4.0** by [the commit record](../commit-record.md). The text below describes 0.3.1. The test is now
`test_two_leaders_of_one_term_lose_no_receipt`.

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
| Before a start, append a `HardState` with the next term and a vote for the member itself | Built and rejected; see below |
| Skip many terms, or a random number of them | Not built. The erased term can itself follow such a skip |
| Have a majority record each skip in `progress` before the member starts | Not built. It would order the skips, but needs a new call between nodes, and either deposes the leader at every restart or must prove that it need not |

**The attempt.** A node appended that record before each start without a quorum of the others, unless its log had a torn
end. These are runs of real nodes with etcd 3.4.23, all from term 2. Each looked up the receipt on every node five times,
3 s apart.

| Before the erased election | With the record | Erased term, next term | Runs | Last lookups |
|---|---|---|---|---|
| The leader is killed | No | 3, 3 | 3 | 503 on every node |
| The same | Yes | 3, 4 | 3 | 200, except on the resumed node in one run |
| Node 3 restarts | Yes | 4, 4 | 2 | 503 on every node |
| Node 3 restarts twice | No | 3, 3 | 2 | 503 on every node |
| The same | Yes | 5, 4 in two runs; 4, 4 in one | 3 | 503 on every node |

**Why it failed.** A start that skips a term also raises the term that damage can erase. The record therefore helps only
if no member restarted before the erased election. After two restarts it is worse than a shared term: Raft then ranks
the log without the acknowledged upload above the majority's.

No rule that reads only etcd's files can do better. Nodes 1 and 2, or nodes 2 and 3, can elect a leader from the same
files, in either order, and the second election would always need the later term.

**Test.** `test_damage_to_a_vote_of_the_last_second_is_noticed`, expected to fail.
