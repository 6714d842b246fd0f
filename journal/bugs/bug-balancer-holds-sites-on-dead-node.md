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

## Sites with 0.3.0 (open)

Only the balancer can end their poll, because the node is paused. A connection can be idle for one timeout and then
wait for another. The agent and `run_round` poll at once, so only a program that calls `wait_for_blend` late is affected.

| Option | Verdict |
|---|---|
| Timeouts of 25 s, and `max_poll_seconds = 20` | 40 sites that polled 20 s after the close were in time (one run), so the page offers it. It is not the default: it doubles the polls of every site, and more often cuts a poll whose blend takes over 5 s |
| `Connection: close` with each receipt | Not tried. It costs a handshake for each upload, also under overload |
| `shutdown-sessions` only if a check times out | Not tried. The option applies to every failed check, so it would take a second tier of proxies |

Its test went when sites of 0.3.0 became [unsupported](../oldest-supported-release.md).
