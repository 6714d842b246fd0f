# A full restart after a step of the clocks closed the round at once

**Found by** an independent test of [an earlier fix](bug-paused-node-closes-round-early.md). All clocks stepped by
an hour, and the round stayed open. After a restart of all nodes, it closed with 2,980 of 3,000 s left.

**Cause.** The measured deadline was only in memory and in heartbeats. The log kept the old `closes_at`.

**Fix,** from feature level 4 on. An aggregator commits `ShiftDeadline` with the time, by the new clocks, at which the
round closes anyway. Running nodes keep their monotonic deadlines, so the entry does not move their close, also if
the clocks step back again. A suspended machine sees a step that the others do not, so the entry uses the earliest
deadline of any live node. A file on each node was rejected, because any one node without it would close the round.

**Limit.** A step of up to 10 s commits nothing, so with a full restart it shortens the round by that much. A step while
every node is down leaves the same disks and clocks as a longer outage, after which the round is due.

**Tests.** `tests/unit/rounds/test_stepped_clocks.py`.

`test_a_step_during_a_full_restart_keeps_the_round_open` is expected to fail. Only the monotonic clock of a machine
that has not rebooted could tell that step from an outage, and no node saves it.

**From 0.4.0 on,** nodes [save their timers](../close-rule.md), so the limit needs a reboot of every machine.
