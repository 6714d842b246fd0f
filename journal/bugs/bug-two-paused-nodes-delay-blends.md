# With its owner and standby paused, a new client waited over 60 s

**Found by** an independent test of the clients, with two of five nodes paused. Of 148 such sites, 6 and 8
were late, by up to 5 s.

**Cause.** Limits added up: a watch of up to 40 s, its timeout of 4 s, and a random delay of up to 20 s.
A second watch could likewise run until 80 s.

**Fix.** Every wait counts from the close. The last watch expires by 45 to 52 s, and the random delay
ends by 45 s. Both stay random, so neither watches nor handshakes arrive together.

**Result and cost.** The 148 sites waited 32 to 47 s. There are no more requests, unless a fleet's blends take
over 45 s. Its waiting sites then poll a second node within 7 s, and not within 32 s. That was not run.

**Test.** `test_paused_owner_and_standby_are_left_at_the_compute_limit` in
`tests/unit/site/client/test_late_recovery.py`.
