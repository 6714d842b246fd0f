# Refused requests delayed probes on reused connections

**Found by** an independent test of the last fixes. While 300 revoked sites retried, 5 of 12 probes of
`/readyz` on one connection took 1 s or more.

**Cause.** Probes and refused requests shared one token bucket.

**Fix.** Responses outside `/v1/` have a second bucket, unless their status is 4xx. The slowest of 15
probes took 0.17 s. Only a flood of such requests still delays probes on reused connections.

**Test.** `test_throttled_refusals_delay_no_probe_on_a_reused_connection` in
`tests/cluster/test_client_limits.py`.
