# On slow links, sites no longer reached a round

**Found by** the fault matrix. With five nodes, 100 ms links, 5% loss and 2 s rounds, some of 40 sites
took part in no round for 64 s.

**Cause.** [Publishing](bug-stalled-majority-serves-no-blend.md) made each node wait one round trip for
every entry other than receipts, while it applied nothing else. A round has up to five such entries.

**Fix.** Confirmations of a round, seals, checkpoints and reports are not published, because no blend or
token depends on them.

| Seconds for that test, on a busy machine | 3 nodes | 5 nodes |
|---|---|---|
| Before publishing (b0d1df8), seeds 0 and 1 | 54, 52 | 92, 90 |
| With it, seed 1. Seed 0 did not end in 170 s | 121 | Failed |
| With this fix, seeds 0 to 2 | 75, 81, 71 | 110, 123, 134 |

A close and a receipt each still take one round trip more than in 0.3.0, so the test has less margin.

**Second fix.** Only the first of the aggregators' closes is published, no node holds its lock meanwhile, and
[each message carries its sender's knowledge](bug-revocation-without-witnesses.md). These are three alternating runs of
eight seeds at once, with three nodes, on 32 otherwise idle cores:

| Seconds | Before | After | Limit |
|---|---|---|---|
| The slowest test of each run | 111, 99, 97 | 84, 88, 82 | |
| The longest wait for a full round | 32, 26, 29 | 26, 28, 30 | 64 |
| The longest time from a close to a blend | 22, 20, 23 | 23, 26, 12 | 60 |

The test is shorter, but its worst waits are unchanged, at under half of their limits.

**Test.** `test_maintenance_waits_for_no_round_trip`, and `test_links_are_slow_and_lossy`, which is
unchanged.
