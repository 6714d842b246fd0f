# One cut link made a healthy member discard its log

**Found by** an independent test of the fix for [a diverged member](bug-diverged-member-never-rejoins.md).

**Symptom.** A node restarted after an election, with only its link to the new leader cut. After 37 s it invalidated
its disk, and so lost its vote. So did a node whose fsync stalled for 260 s across an election.

**Cause.** That fix took a member that knows a later term, but receives no entry, for a diverged one. We had wrongly
assumed that only the leader tells a member the term. A follower's rejection of a pre-vote does too.

| Option | Verdict |
|---|---|
| Undo the fix | A diverged member would need an operator again |
| Require that the member's status names a leader | A diverged member answers no request after a restart |
| **Compare committed entries** | Chosen |

**Fix.** The earlier condition only starts a check. The node reads the term and Raft index of its member's last commit
from the write-ahead log, and asks each aggregator for its last commit up to that index (`read-committed-position`).
Terms never fall within one log, so a later term proves two conflicting commits. Nothing else causes this rejoin.

**Cost.** Each aggregator parses one log file for a check, so the interval doubles from 10 s. There is no proof, and no
rejoin, if all the others have purged that file or received the index in a snapshot.

**Tests.** `tests/unit/control/membership/test_divergence.py` and
`test_a_member_behind_its_term_is_replaced_only_if_its_log_has_diverged`.
