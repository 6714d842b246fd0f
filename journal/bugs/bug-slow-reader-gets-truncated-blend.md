# A slow client with `Connection: close` got a truncated blend

**Found by** an independent test of slow links, at 64 kbit/s.

**Cause.** A closing connection had 30 s in all to send its output.

**Fix.** It ends only after 30 s in which the client has acknowledged no byte. A writable socket is too coarse a sign of progress,
because the kernel reports it only when a third of the buffer is free.

**Test.** `test_a_closing_connection_lasts_while_its_client_reads`.
