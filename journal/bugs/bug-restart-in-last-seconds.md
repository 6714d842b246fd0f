# `cluster restart` restarted a node in a round's last 10 s

**Found by** an independent test of operations, with 16 s rounds and a node that paused during the wait
for a close.

**Cause.** A failed health check lengthened that wait, and the time until the close was not read again.

**Fix.** The command reads it after every wait. It used the first 3 s of every round under 13 s, which left 9.9 s of an 11 s round.
It now keeps the margin in every round over 10 s, and reads the round sooner after a close: 10.5 s were left of 11 s, and 11.3 s of 12 s.

**Open.** A health check can outlast the time before the margin, as in a round of 10.1 s. After three rounds, the command
therefore uses a round's first 3 s, as it does at once with rounds of 10 s or less. That wait is the fix's cost for each node.
`test_a_restart_avoids_the_last_10_seconds_of_a_slightly_longer_round` is expected to fail.

**Tests.** `test_a_restart_reads_the_close_again_after_a_longer_wait` and `test_a_restart_avoids_a_rounds_last_10_seconds` in
`tests/unit/admin/provisioning/test_nodes.py`.
