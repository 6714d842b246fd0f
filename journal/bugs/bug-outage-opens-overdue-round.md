# After an outage, a round opened overdue and closed at once

**Found by** an independent test of the state machine. Two of three nodes were killed just before a
deadline, and restarted after the next one. The next round was open for about a second.

**Cause.** A close carries the time of its submission, and the next deadline follows from it. The old etcd
leader committed that entry only after the outage.

| Option | Verdict |
|---|---|
| Refuse an old close | The state machine has no clock, and the old entry precedes every new one |
| Keep each round open for a minimum time on each node | It delays the close after every restart, and the listed deadline stays wrong |
| Postpone an overdue round that has no upload | It also postpones a round that was open for a whole interval |
| **Confirm each opening in the log** | Chosen |

**Fix.** From feature level 4 on, an aggregator that sees a new round submits its own time before it may
close that round. If under an eighth of the round remains, the first such entry moves the deadline along
the grid. An outage that begins between the two commits, milliseconds apart, can still shorten a round.

**Cost.** One small log entry for each aggregator and round.

**Tests.** `tests/unit/rounds/test_clock.py` and `tests/unit/control/state/test_level_4.py`.
