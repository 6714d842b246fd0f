# Behind a TCP balancer, a cut-off node's sites got no blend

**Found by** an independent test of failure handling. With the documented HAProxy, the 4 of 12 sites
that were connected to a cut-off node got no blend in 90 s, and the others 9.

**Cause.** Failover assumed another URL. The node kept the connection after its 503, the SDK retried on
it, and HAProxy keeps established connections to a server that is marked down.

**Fix,** in three places, of which each is enough:

- A node that serves no sites, hears no majority or whose state process is silent closes the
  connection with its 503. That also moves the SDKs of earlier releases.
- The SDK closes a connection after the third 503 of one request, which covers earlier nodes.
- The printed configuration got `on-marked-down shutdown-sessions`, which was
  [removed again](bug-balancer-amplifies-overload.md).

Closing after every 503 was rejected: a slow call or a late blend under overload would cost a
handshake, which is what overloads a node. For the same reason, a response with
`Protoblend-Retry-Here` keeps its connection.

**Cost.** While a node is cut off, each retry to it needs a handshake.

**Tests.** `tests/faults/test_balancer.py`, behind a real HAProxy without health checks, for five kinds
of failure, and `test_a_connection_that_keeps_refusing_is_replaced` in
`tests/unit/site/client/test_failover.py`.
