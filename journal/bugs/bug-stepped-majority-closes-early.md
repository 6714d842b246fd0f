# A forward step of a majority's clocks closed the open round at once

**Found by** a review of the guarantees. Sites that had not uploaded yet missed that round.

**Cause.** A round was due as soon as a majority's wall clocks had passed its deadline.

**Fix.** A node that saw the round open, by those clocks within 5 s, knows its age from the monotonic clock.
It lets the wall clocks shorten the round by at most 5 s, and does not report it as overdue before then.

A node that started during the round needed [another fix](bug-paused-node-closes-round-early.md).

**Cost.** If every aggregator's machine is suspended, and its monotonic clock stops, the round then runs for
the rest of its duration.

**Test.** `tests/unit/rounds/test_stepped_clocks.py`.
