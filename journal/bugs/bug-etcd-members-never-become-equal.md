# etcd members never became equal after one log lost its end

**Found by** CI, in two cases of `test_upload_survives_damage_to_the_end_of_one_write_ahead_log`
that had passed in every earlier run. In one, no node was ever ready again. In the other, a node
rejoined every 5 s without end. No receipt was lost.

**Cause.** Two members wrote new entries at Raft indexes that the damaged member, and later the third
one, had already applied. Each member skips entries up to its own applied index, so the result depends
on when each database was last flushed.

- If all three databases differ, each member finds that a majority differs from it. None is used, so
  there is no quorum, and without one none is replaced.
- If two members skip the same entries, they are an equal majority. The third rejoins, replays the Raft
  log, applies what the others skipped, and differs again. That needs a cluster with under 5,000 Raft
  entries: later, a new member gets the leader's database.

**Fix.** A member that a majority differs from now also compares those members with each other. Without
an equal majority, the verdict is a split, in which one member orders the entries. Only one member of the
smallest group is replaced at a time. If a new member differs again, its node fills the Raft log up to
the first snapshot before the next attempt.

| Other option | Why not |
|---|---|
| Refuse to start a member whose database is ahead of its log | It needs a parser of etcd's database, and misses other causes of a skip |
| Treat every difference as a split while no member is verified | After a full restart, a damaged member could order entries before the two intact ones are verified |
| Force a snapshot before every replacement | It adds 5,000 commits to the common case, in which a replay is right |

With seven members in three groups, the replaced member can copy a leader of its own group until the
leadership moves. That was not tested.

**Test.** Both cases of `test_members_become_equal_if_two_have_repeated_entries` in
`tests/faults/test_damaged_members.py` time out without the fix.
