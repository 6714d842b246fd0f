# Each handshake between nodes wrote a temporary file

**Found by** an independent test of platforms. With `/tmp` on the stalled data disk, every blend got 503.
With an unwritable `/tmp`, a restarted node never returned, and no log named the cause.

**Cause.** aiofastnet's TLS engine decodes the peer's certificate through a temporary file, on the event
loop. `open_connection` kept only the class of an error, and a failed heartbeat was not logged.

**Fix.** Nodes use [the event loop's own TLS](../node-tls.md). A connection error keeps its message, and a
node logs each new cause of a failed heartbeat.

**Test.** `test_a_mutual_handshake_needs_no_temporary_file` in `tests/unit/replication/test_http_client.py`.
The fault tests now stall and fail `TMPDIR` together with the data directory.
