# One failing rejoin blocked every other

**Found by** an independent test of the cluster's core, from reading.

**Symptom.** Two of five nodes have empty disks, and the first cannot store a segment. The second logs
"is joining first" for good.

**Cause.** A node let any live node finish its admission first.

**Fix.** A node reports the epoch of its admission once a backfill has failed, or when it repeats the
admission. Another node may then supersede it, as it may that of a node whose disk fails. It does so at most
once a minute, because each admission restarts the commits in flight. A node whose admission was superseded
during a successful backfill no longer goes on to replace its etcd member.

**Disproved.** A joining or rejoining node cannot supersede its own removal: the state machine refuses every
leaving name.

**Test.** `test_node_rejoins_while_the_backfill_of_another_keeps_failing` in
`tests/faults/test_absent_holder.py`.
