# The documented balancer turned a burst of connections into an outage

**Found by** an independent test of the clients. 4,000 sites started within 25 s against three nodes on one
busy core. HAProxy closed up to 2,471 connections of healthy nodes, five times, and blends took up to 115 s.

**Cause.** An overloaded node sheds new connections, and with them the balancer's checks. With
`on-marked-down shutdown-sessions`, the balancer then closed the established ones, each of which needed
another handshake.

**Fix.** The printed configuration no longer has that option. More failed checks before the shutdown were
rejected, because an overload has no maximum duration. The other two fixes for
[a cut-off node](bug-balancer-pins-sites-to-cut-off-node.md) need no check, as `tests/faults/test_balancer.py`
shows.

**Cost.** Sites leave a machine that has stopped answering by their own timeouts, instead of after three checks.
With a paused node and 10 s rounds, 12 SDK sites got every blend, at most 19 s apart.

**Test.** `test_documented_checks_close_no_connection_of_an_overloaded_node` in
`tests/cluster/test_load_balancer.py` runs the configuration from the page.
