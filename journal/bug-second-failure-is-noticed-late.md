# Soon after one failure, a site took 5 to 40 s to leave a paused node

**Found by** a review of [recovery.md](recovery.md).

**Cause.** For 30 s after the failure of any node, a site opened no standby connection for a late blend. That
rule protects a restarted cluster, which needs all its handshakes for first connections.

**Fix.** The rule now applies only where it protects something: after a shed handshake, after a failure of the
polled node or of the new standby, as in a full restart, and where the previous round's blends took over 1 s.
There, silence is normal, and every site that had lost a node would connect during the computation.
Other sites connect after 2 to 2.9 s.

**Cost.** One earlier handshake for such a site. The others still wait 5 to 40 s, which is within the 60 s.

**Test.** `test_paused_owner_is_left_within_4_seconds_soon_after_another_failure`, and against a storm
`test_restarted_or_large_cluster_gets_no_handshake_for_a_late_blend`, in
`tests/unit/site/client/test_late_recovery.py`.
