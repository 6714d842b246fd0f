# A late poll to a paused node missed the blend deadline

**Found by** an independent test of the documented HAProxy. One node of three was paused at an early close.
Its sites that began to poll 20 s later got their blends 61 to 66 s after the close.

**Cause.** [The 48 s in which a site notices a silent node](bug-early-close-with-paused-node.md) counted from
the start of the poll, although the round may have closed at any time since the site's last answer. The
balancer's `shutdown-sessions` had hidden that.

**Fix.** The SDK shortens such a poll by the time since that answer, to at least 1 s. The same sites then
needed 39 to 45 s, in one run.

| Rejected | Why |
|---|---|
| Restore `shutdown-sessions` | [It delayed blends by up to 115 s](bug-balancer-amplifies-overload.md) without any fault |
| Read the open round before the poll | Each blend would wait for another request that can fail |

**Cost.** At most one more poll for a wait that starts late. The SDK of 0.3.0 still needs up to 50 s from
the start of its poll, and took 69 s in this test.

**Test.** `test_a_late_poll_expires_when_an_immediate_one_would` in `tests/unit/site/client/test_polling.py`.
