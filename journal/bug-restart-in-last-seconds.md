# `cluster restart` restarted a node in a round's last 10 s

**Found by** an independent test of operations, with 16 s rounds and a node that paused during the wait
for a close.

**Cause.** A failed health check lengthened that wait, and the time until the close was not read again.

**Fix.** The command reads it after every wait. A round under 13 s cannot keep the margin, so there it
restarts in the first 3 s.

**Test.** `test_a_restart_reads_the_close_again_after_a_longer_wait` in
`tests/unit/admin/provisioning/test_nodes.py`.
