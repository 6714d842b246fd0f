# After an early close, the sites of a paused node waited 245 s

**Found by** an independent test of the clients, with one node of three paused and `rounds close`.

**Cause.** A site watched its node only from the scheduled close on. Before that, only the poll's timeout of
210 + 45 s ended the wait.

**Fix.** Before the scheduled close, a poll lasts 40 s. If it is 2 s overdue, the site sends its standby a
watch of up to 6 s, and then polls a second node. Without a standby it waits as long, at random.

| Other option | Why not |
|---|---|
| Ask the standby every 40 s | More requests, and it misses a site without a standby and a dead connection |
| A watch that is held for the whole round | It needs new nodes, and fails if the standby pauses too |
| TCP keepalive | The kernel of a paused process answers it |

**Result.** Those sites got their blends 32 to 37 s after the close. The bound is about 48 s, and 52 s if
the standby is paused too.

**Cost.** A 600 s round has 15 polls instead of 3, and no more handshakes. By the socket's counters, a poll
sends 208 bytes and receives 180 with TLS, so a day adds 0.36 MB sent and 0.31 MB received. A cluster gets 100
polls a second from 4,000 sites, and would get 25,000 from a million, which was not run. After an early close,
sites poll twice if their poll becomes overdue while a large fleet is still computed.

**Not covered.** Within 48 s of the scheduled close, the limits still counted from that time. That is
[another bug](bug-early-close-in-last-poll.md).

**Test.** `test_paused_nodes_are_left_after_an_early_close` in `tests/unit/site/client/test_late_recovery.py`.
