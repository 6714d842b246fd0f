# Slow reads on every disk starved the uploads

**Found by** the fault matrix, in `test_workers_load_from_slow_aggregators_after_every_node_restarts`. After a full restart,
each read of a segment took 0.4 s. For over 70 s, no round had more than 63 of 120 sites. Release 0.3.1 fails in the same way:
of two runs each, one failed on either version.

**Cause.** An unchanged upload is read back within 1 s, or else stored again. Eight threads kept starting such reads on a device
that could finish 2.5 a second. So none came in time, every batch waited the whole second, and the reads that a round or a
delta needed queued behind them.

**Fix.** After a timeout, a node confirms nothing for 5 s. That is the answer which the timeout would give, without the wait and the
read. The uploads are stored again, and are then in the cache. In four runs, rounds were full again by the sixth after the restart.
No other duration was tried.

**Cost.** While a majority's reads time out, unchanged uploads are sent and stored whole for up to 5 s longer.

**Test.** That case, and `test_a_device_that_missed_a_confirmation_is_not_read_for_a_while`.
