# A slow close used up the next short round

**Found by** the fault matrix: `test_node_that_must_rejoin_cannot_write`, whose flushes take 0.3 s, and
`test_links_are_slow_and_lossy` with five nodes. Some sites missed every round of 2 s for over a minute.
The first test passes on 0.3.0. It failed 3 of 3 runs once closes were witnessed, and 2 of 6 after their
calls were merged.

**Cause.** A round's time ran from the submission of the previous close, but sites see the round only
when that close is witnessed. A starved site's history showed 0.1 to 1.4 s left at every read, and
uploads of 0.6 to 1.9 s.

**Fix.** An aggregator that sees a round open leaves it open for 90% of the interval, up to 3 s, from
that moment. This changes nothing for rounds that are much longer than a close, and no log entry. The
first test then took 60 s in 3 of 3 runs, as on 0.3.0, and the second passed 3 of 3.

**A wrong guess.** We first overlapped the witness's two flushes. The test then took 104 and 109 s, against
92 s without that, so we dropped it. We had not yet read the history.

**Test.** Those two, unchanged, and `test_a_slow_close_does_not_use_up_a_short_round`.
