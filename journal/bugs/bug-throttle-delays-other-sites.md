# Revoked sites' retries delayed other sites behind a balancer

**Found by** an independent test of [the limits of a client](bug-one-client-takes-all-connections.md). Behind
an HAProxy that terminates TLS, 600 revoked sites retried every 2 s. Of healthy sites' 318 requests, 169 took
over 0.5 s.

**Cause.** The throttle delayed the next request of the connection, which a balancer reuses for other sites.

**Fix.** It delays the refused request's own response. The first one on a connection is exempt, so that a
probe on a new connection never waits. In the same test, the slowest of 397 requests then took 0.14 s.

**Cost.** During a flood without tokens, repeated probes on a kept-alive connection take 1 s.

**Test.** `test_the_throttle_delays_only_repeated_refusals_on_a_shared_connection` in
`tests/unit/serving/http/test_client_limits.py`.
