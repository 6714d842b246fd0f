# One client could take a node's descriptors, memory and queues

**Found by** a review of the documented limits. On a front end with 600 descriptors, one site's leaked
connections made the node close every new one, and unfinished handshakes stopped it from accepting. 300
requests with a replaced admin token filled the admins' queue. One connection without a token got 2,700
answers a second.

**Cause.** Only requests with a valid site token were limited. Sockets in a handshake or in a close were
not counted at all.

| Option | Verdict |
|---|---|
| Limits for each address | A balancer or NAT gives thousands of sites one address |
| A small limit for each token | Breaks operators who share a token, although the node has room |
| Refuse the newest connection | A bus leaves dead connections for 30 minutes, and would lock itself out |
| Answer 429 without a token | A refusal costs as much as a 401, and would fail the probes |
| Close the connection after a 401 | The retry costs a handshake, which is over ten times more |
| **Close the oldest connections of the largest client, and delay repeated requests** | Chosen |

**Fix.** A client is a token, and all connections without an accepted one are one client. A front end closes
a client's oldest connection when descriptors run out or past a large limit, and its largest ones past
128 MiB of buffers. All answers without an accepted token share one token bucket. When that is empty, the
answer [waits 1 s](bug-throttle-delays-other-sites.md), but the first request of a probe, admin or site never waits. In a full
queue, the token with the most requests gives way.

On a node of one core, 800 connections then repeated one request without a pause, in one run for each of five
requests. Before the fix, a flood of admin requests failed 6 of 6 admin calls, and one of probes 6 of 6 probes.
After it, all 90 calls of a probe, an admin and a site succeeded within 0.24 s.

**What remains.** A handshake precedes the token, so a node cannot tell a flood of new connections from a
fleet that reconnects behind one address. `test_a_flood_of_new_connections_sheds_no_probe` is expected to fail.

**Tests.** `tests/cluster/test_client_limits.py`, `tests/unit/serving/http/test_client_limits.py` and
`test_requests_with_an_invalid_token_cannot_fill_the_queue_of_the_admins`.
