# A second membership change cancelled an accepted removal

**Found by** an independent test of the core. Two removals in a row both got 202, and the first node stayed
a voter. A node that rejoined cancelled a removal in the same way.

**Cause.** A change supersedes an unfinished one. A joining node tries again, but nothing repeated a removal.

**Fix.** A second removal gets 409 while the first can finish. From feature level 4 on, the membership also
lists the accepted removals, and resumes one when the change that superseded it ends. Refusing every
second change was rejected: a removal can need the very disk that is waiting to rejoin.

**Tests.** `test_a_superseded_removal_resumes` in `tests/unit/control/state/test_level_4.py`, and
`test_a_second_removal_waits_unless_the_first_cannot_finish` in
`tests/unit/routes/test_concurrent_changes.py`.
