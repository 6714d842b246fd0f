# After a node's pause, a step of the clocks closed a round early

**Found by** an independent test of the fixes for wrong clocks. One node was paused until 7 s into a
round of 30 s, and all clocks then stepped forward. The round closed after 11 s.

**Cause.** A node that misses a round's opening has only the wall clocks, as after a restart, and any
one node may close.

**Fix.** Heartbeats carry the time until the close by each node's monotonic clock, and such a node adopts
the earliest. If no live node has one, it converts the deadline to its monotonic clock at its first reliable reading: the
majority's time is within the round, and no unheard clock could move it by over 5 s. A later step then shortens
the round by at most 5 s. The very first reading would not do, because it can come from one slow clock.

**Limit.** A step while every node is down cannot be told from a longer outage, after which the round is due.
A full restart later in the round of a step was [another bug](bug-full-restart-after-step-closes-round.md).

**Tests.** `tests/unit/rounds/test_stepped_clocks.py`.
