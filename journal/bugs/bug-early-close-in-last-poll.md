# After a slightly early close, sites with two silent nodes waited up to 82 s

**Found by** a review of [the fix for early closes](bug-early-close-with-paused-node.md).

**Cause.** The last poll starts up to 40 s before the scheduled close, and its limits counted from that close.

**Fix.** A poll that started before the scheduled close is hedged 45 s after the site's latest answer, and its first
watch expires by then. A held watch shows that the node computes, and restores the former limits. A site that starts
to wait late first sends a short poll, unless the close is within 10 s.

| Five nodes, two paused, a close 37 s early; one run each | Before | After |
|---|---|---|
| The 11 of 100 sites whose owner and standby were paused | 71 to 82 s | 48 to 49 s |

| Rejected | Why |
|---|---|
| A shorter last poll | The limits already add up to 56 s, so a fleet's last polls would all start within 4 s |
| The same limit for polls after the scheduled close | After a full restart, every site would hedge at once |

**Cost.** If blends take over 5 s, some sites send a second watch. One without a standby connection can hedge 5 s
after the close, where it waited 20 s in its first round. A full restart of 12,000 SDK sites on 3 x 1 core took
35 and 33 s, against 36 s in one run before.

**What remains.** The new limit is never below twice the previous round's `expected_blend_seconds`, so that a large
fleet does not hedge in every round. Where blends take over 7 s, the 60 s can therefore still be missed.

**Tests.** `test_silent_nodes_are_left_in_time_after_a_slightly_early_close`, whose case of a large fleet is expected
to fail, and `test_slow_blend_after_a_long_last_poll_is_not_hedged` in `tests/unit/site/client/test_late_recovery.py`.

**Fixed in 0.4.0** by [one rule for the close](../close-rule.md).
