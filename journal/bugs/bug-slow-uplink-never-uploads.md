# Hedged uploads starved each other on a slow uplink

**Found by** an independent test of the clients. At 40 kbit/s, shared evenly between connections, one plain
PUT of 86 kB took 18 s, but three calls of `send_upload` each timed out after 60 s.

**Cause.** The client hedged after 2 and 11 s, while the first body was still on its way. Each of the three
copies exceeded 30 s and was replaced. Attempts outlive their call, so the next call added three more.

**Fix.** When an upload times out, and no receipt has arrived since it started, all its copies end. The client
then runs one upload attempt at a time, across calls, until a receipt arrives within 8 s. A request whose body
timed out has its connection reset, because the kernel would go on sending after a plain close.

| Other option | Why not |
|---|---|
| No hedge while the socket's send queue shrinks | A proxy acknowledges the whole body at once |
| Cancel an attempt when it is hedged | Each slow upload would cost an overloaded cluster a handshake |
| A hedge delay from the body's size | It would delay every site's failover on fast links |
| Abort the other copies' connections | Tried. aiohttp silently resends a PUT after a disconnection, so the copies went on. Their timeouts are now expired instead |

**Result and cost.** The first call gets its receipt after 49 s, or 52 s for 22 kB at 9.6 kbit/s. It wastes 30 s
of the link, once after each start of the client or each time that the link turns slow. In that mode, a paused
node costs 10 s on a new connection, and 30 s on an open one. Other sites send nothing more.

**Test.** `tests/unit/site/client/test_uplink.py`.
