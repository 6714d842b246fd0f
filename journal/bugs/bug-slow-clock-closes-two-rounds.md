# With one slow clock, a manual close also closed the next round

**Found by** an independent test of the state machine. One node was down, and another restarted 20 minutes
behind and handled `rounds close`. The next round closed within 5 s.

**Cause.** That node had never heard the third clock, so its own decided the time of the close. The next
deadline was then in the past for the other node.

**Fix.** A manual close counts an unheard clock as the latest. If that time is too late, each node's
monotonic clock still ends the round after one interval. There is no cost.

**Test.** `test_one_slow_clock_does_not_date_a_manual_close` in `tests/unit/rounds/test_clock.py`.
