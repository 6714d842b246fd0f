# Joins and definitions take the path of uploads

**Problem.** Each site sends `PUT .../space-definition` after its start and after any replacement.
Front ends proxied that route to aiohttp in the state process, through two slots. A request held its
slot during a read of the log, and a node spaces those reads by 75 ms for each 100,000 sites. So the
route's rate fell as the fleet grew. Joins had two slots too, which they shared with `/metrics`.

Of the five routes that sites call, the other three (open round with settings, uploads with their
receipts and health, blends) never used the proxy. Certificates travel in the TLS handshake.

| Option | Result |
|---|---|
| More slots | Not built. Each request still costs a Unix socket, an aiohttp request and two tasks, about 0.7 ms in the front end alone. The slots exist to bound one iteration of the state process |
| Answer from the applied state, without a read | Rejected: a revoked token could get an answer, and a site could miss a definition that another node has committed |
| One revision for each space, so that fewer sites ask again | Rejected: every site still asks after its start, and sites of 0.4.0 would not gain |
| **Calls on the front end's channel, which share one read** | Chosen. The front end decodes the body, and only a call that commits gets a task |

The slots had also bounded the commits, by accident. Without them, every site of a new fleet would
commit its proposal after the same read. So at most 2 proposals and 16 joins are committed at once, a
proposal is checked again when its turn comes, and a call that has ended meanwhile commits nothing.

At first, front ends buffered both bodies before the token was checked. For definitions, that was
[a bug](bugs/bug-definition-is-read-before-its-token.md).

**Measured** with 150,000 enrolled sites, three nodes with one front end each, and 600 clients in a
closed loop for 6 s, all on two cores. CPU time is that of all node processes, for each answer. Each
figure is one run.

| Request | Answers a second, before | After | CPU time, before | After |
|---|---|---|---|---|
| Open round (unchanged) | 3,507 | 3,684 | 0.22 ms | 0.22 ms |
| Receipt lookup (unchanged) | 3,313 | 3,995 | 0.26 ms | 0.22 ms |
| Definition | 53 | 3,297 | 6.3 ms | 0.19 ms |
| Repeated join | 52 | 3,819 | 5.9 ms | 0.15 ms |
| First join | 160 | 227 | 10.9 ms | 8.3 ms |

During repeated joins, `/metrics` took up to 11.3 s before. Afterwards no probe, scrape or admin
request took over 0.5 s under any of these loads.

A first join is still a log entry of its own. A device makes one in its life, and a node admits 100 a
second for a join token, so joins are not batched.
