# Soon after one failure, a site took 5 to 40 s to leave a paused node

**Found by** a review of [recovery.md](../recovery.md).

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

## A full restart, before and after

"After" has all changes to polls and uploads. Other programs loaded the machine heavily. Every history passed
its check.

| Run | Before | After |
|---|---|---|
| 450 sites with 60 ms handshakes, both versions at once: connections | 508, 512, 544 | 509, 504, 524 |
| The same: seconds until a full round | 18, 18, 18 | 18, 18, 18 |
| 2,000 sites, both versions at once: close to last blend (s) | 11.8 | 12.0 |
| 4,000 sites on 3 x 1 core, alternating: close to last blend (s) | 21, 27, 16 | 24, 62, 27 |
| The same: longest stall of the driver (s) | 1.7, 4.4, 0.6 | 3.5, 23.6, 6.4 |

All three alternating runs were slower after the change. Their times follow the driver's stalls, and the
simultaneous runs show no difference, so the other load is the likely cause. No run had an idle machine.

A repeat on reserved cores confirmed that. Alternating against the same nodes, the client of 0.3.0 took 15.5,
15.7 and 15.6 s, and the new one 15.7, 15.6 and 15.6 s, including an outage of 5 s
(`benchmarks/recovery.py --cores-per-node 1 --uploads typical --outage 5 --faults restart`).

## Without the rule for a full restart (rejected)

A pause soon after a full restart would be noticed in 3 s if only a shed handshake or slow blends delayed the standby
connection. A site cannot tell that pause from a node that still loads its round, so others would connect too.

| Close to last blend (s), on 3 x 1 reserved core | With the rule | Without |
|---|---|---|
| 12,000 SDK sites, alternating | 35.4, 33.2 | 34.5, 38.5 |
| 8,000 in bursts, half of them without a backoff; not alternating | 23.2, 25.9, 24.4 | 29.5, 23.8, 26.5 |

Both means rose by 2 s, which is within the variation between runs. But 100,000 sites have needed 59 s and could not be
run again, while the wait of 5 to 40 s misses no deadline. So the rule stays, and
`test_paused_owner_is_left_within_4_seconds_after_a_full_restart` is expected to fail.
