# A pause soon after a restart was noticed late

**Found by** the project's own tests of 0.4.0. After a full restart, a site needed 5 to 40 s to leave a paused node, instead of 4 s.

**Cause.** A site opened no standby connection within 30 s of a failure of the polled node or the standby, so that a recovering fleet made one handshake for each site. That also held for fleets
whose handshakes take a fraction of a second.

**Fix.** The site holds back only if it was shed, or if [the fleet's handshakes take over 2 s](../site-pacing.md#the-design). Such a fleet still needs up to 40 s, because a restarted node is as silent as a
paused one, and a second handshake of every site would delay more blends than it saves.

**Test.** `test_paused_owner_is_left_within_4_seconds_after_a_full_restart` in `tests/unit/site/client/test_late_recovery.py`. The test that a restarted cluster gets no handshake
required that of a fleet whose blends take 0.1 s. It now uses 0.6 s.
