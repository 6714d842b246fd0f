# The Node.js example waited 165 s on a paused node

**Found by** an independent test of the clients: blends came 141 s after the close.

**Cause.** It polled with `wait=120` and a timeout of 165 s, which also covered the handshake.

**Fix.** It polls for 30 s with a timeout of 40 s, which counts from the scheduled close if the poll spans it.
A handshake gets 10 s. An upload gets the API's 30 s instead of 15 s, which was too short for a slow uplink.

**Result and cost.** Blends came 41 s after the close. A 600 s round has 20 polls instead of 5.

**Test.** `test_nodejs_example_passes_two_paused_nodes_within_60_seconds` in
`tests/unit/site/client/test_nodejs_example.py`.
