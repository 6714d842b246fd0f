# A starved node logged tracebacks for connections that its peers had abandoned

**Found by** an independent review of [the nodes' TLS](../node-tls.md), before its release. A node that shared one core with 12 busy processes logged "Fatal error on SSL protocol" seven times while it started. Nothing else failed.

**Cause.** uvloop schedules the first read after a handshake. If the TCP transport has closed by then, writing the pending output raises `RuntimeError`, which uvloop reports. It ignores only `OSError`.

**Fix.** The loop's error handler omits that one error.

**Test.** `test_a_tls_write_to_a_closed_transport_is_not_logged` checks the filter. The race was seen only on a starved node, and a client that resets its connection to a paused node did not cause it.
