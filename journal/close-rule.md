# One rule closes a round

## Problem

Any one aggregator could close a round, by the first of three deadlines: the majority's wall clocks, its own
monotonic clock, and a measured deadline that limited the first to 5 s. Each had been added for one bug. Three
cases stayed open:

- [One fast monotonic clock](bugs/bug-fast-monotonic-clock-closes-early.md) closed a round of 600 s after 560 s.
- [A corrected step](bugs/bug-corrected-step-delays-close.md) left `closes_at` a day late. Its fix had been reverted.
- [A step during a full restart](bugs/bug-full-restart-after-step-closes-round.md) closed the round at once.

They have one cause: one node's evidence was enough.

## Choice

Each node has one monotonic timer for a round, and a round closes when a majority's timers have expired.
Heartbeats already carried a countdown, also those of 0.3.1, so no format or feature level changes.

| Part | What it fixes by itself |
|---|---|
| The majority of timers | The fast clock. A step now moves a close by 0 s, where it could by 5 s |
| `ShiftDeadline` in both directions, from a majority's countdowns | The corrected step |
| The file `round-timer`, with the boot identifier | The step during a full restart, unless every machine reboots |

The reverted fix extrapolated old heartbeats, so a node that had missed a step undid its shift. A countdown names the
`closes_at` that its node had applied. One that names the shifted value was therefore read after the shift. Any
two majorities share a node, so a reversal needs a clock that has really stepped back.

A file on each node had been rejected, because one node without it would close the round. Under the majority
rule it cannot. The file needs no flush: only a reboot loses the page cache, and that voids the file anyway.

## Rejected

| Option | Why not |
|---|---|
| Set every timer from the majority's time | That estimate is late by the event loop's delay, which peaks just after a close. The timer would keep that error for the whole round. A node's own wall clock has none, and the majority outvotes a wrong one |
| Count the last countdown of a silent node | It is extrapolated by the observer's own clock, so one fast clock would count twice |
| Leave out a live node that has no timer yet | A node that votes but cannot read the log would block the close of a bare majority |
| Commit the timers to the log | A new entry and state for a value that only its own node can interpret |

## Costs

- An aggregator that hears no majority's heartbeats closes no round. It could not confirm the close anyway.
- With one node of three down, the later of the two timers decides. A slow or suspended monotonic clock then
  delays that close by the time that it has lost.

## What cannot be fixed

Take a round of 600 s, in which every machine stops at 100 s.

1. They boot 3,620 s later. The round is overdue, and P4 wants its blends at once.
2. They boot 20 s later, with clocks that are 3,600 s fast.

Disks, boot identifiers, monotonic clocks and wall clocks read the same in both, so the round closes in the second
too. `test_only_a_reboot_of_every_machine_hides_a_step` asserts both, and that the next round is whole.

## Two related cases

**`cluster restart` in short rounds.** It waited for the close inside a health check, which could end after the
round's first 0.1 s. After three misses it lowered its margin from 10 s to 7 s. It now leaves the health check 1.5 s
before the close, and polls for the next round every 10 ms. No moment has a larger margin, so the retries and the second
margin are gone.

**[An early close in a site's last poll](bugs/bug-early-close-in-last-poll.md).** The site guessed the time of the close
from its own last answer, and a large fleet overrode that guess. The open round now states `seconds_since_close`. The
first watch ends 45 s after the last answer in every fleet, and the site then counts from the stated time. A standby
that leaves the watch unanswered also ends the allowance for a large fleet. In a fleet whose blends take over 5 s,
this costs some sites a second watch: by calculation, half of them if blends take 20 s. That was not measured.

**Tests.** `tests/unit/rounds/test_close_rule.py` runs the real clocks and heartbeats of up to five nodes in
simulated time. It replaces three files that scripted the internals of the old clock.

## A later bug: a starting node doubled one fast clock

A node's own timer stood in for that of a live node without one. A restarting node answers heartbeats before it has
read the log, so one fast clock and an ordinary restart closed a round of 600 s after 560 s, in simulation. The stand-in
now counts only after 10 s in which it alone would have completed the majority. A bare majority with a node that cannot
read the log closes that much later. Judging such a node by its wall clock was rejected, because a slow one would block
the close without a bound.

One more early close was seen on real nodes, and remains:

- **The limit needs only a majority to reboot.** Two of three nodes lost their timers in a full restart with a step, and
  closed the round 2 s early, as soon as they were up. While the third is down, the two histories above apply to them.
  They do not wait for a third that is still starting, although they could.

## A later bug: a dead node doubled one fast clock

With one clock at 1.6 times its rate and another node dead, a round of 20 s opened with 9 s left. In simulation, rounds of
600 s closed at 600, 846, 1,299 and 1,627 s. `closed_at` extrapolated the dead node's clock at the observer's rate, so the
fast clock was a majority by itself. Heartbeats now carry each node's extrapolations, and the earliest counts. Using only
live clocks was rejected, because the loss of a node would then move the cluster's time to a clock that is an hour slow.

One close on real nodes came about 4 s late, after a backward step while nodes were starting. The simulation gives that
delay if no node has set a timer in the round's first 4 s: a timer is capped at one duration from when it is set, and after
the step no clock shows the round's age. A test asserts that bound.

## `closed_at` was early by a heartbeat's delay

An audit with 7 aggregators at 40 ms found a `closed_at` up to 0.9 s before `closes_at`, although no round closed early. A node took each remote clock
as read when the heartbeat arrived. It was read at some time between the request and the answer, and the node now takes the value in that interval that is
nearest to its own clock. Clocks that agree therefore give the exact time, and a wrong own clock shifts it by at most one round trip. The middle of the
interval would still be wrong by half of a one-sided delay. The test is `test_late_heartbeats_make_no_close_time_early`.

## A delayed heartbeat request closed a round early

With one node's uplink cut for 1.4 s, that node closed a round 0.26 s before the other two timers expired. It dated their countdowns at the middle
of the round trip, but a retransmitted request is read at its end. A countdown now counts from the arrival of its answer, so a close is never early,
and is late by that answer's delay. The value nearest to the own timer was rejected: a node with both a fast clock and a slow uplink would still
close early. The test is `test_delayed_heartbeat_requests_close_no_round_early`.
