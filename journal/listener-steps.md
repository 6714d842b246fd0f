# One queue and one step for handshakes

This replaces the reservations of [restart-handshakes.md](restart-handshakes.md), and the added niceness and delayed handshakes of
[delivery-path.md](delivery-path.md#who-gets-the-cores).

## The problem

The listener had 19 constants, and its front end wrote three more inputs into it: a delay during a delivery, a delay during a flood of uploads, and the
duration of the overload. The state process also raised the front ends' niceness, and could never lower it. These rules reacted to each other.

A restart of 40,000 sites on three nodes of one core showed the result. The front ends spent only 36% of their time in handshakes, and 16% in sending the state process
one or two polls at a time. The compute process took a tenth of the core to fetch blends from their owners, also a few at a time.

## The design

A step starts handshakes for 10 ms. Between two steps, the process serves its open connections, so they have priority without any further rule.

| Rule | Replaces |
|---|---|
| A connection that has waited for 0.2 s is deferred. At most four are deferred between two handshakes | Limits of 32 handshakes, 1,024 rejections and 40 ms for an iteration, and an exchange of messages every 8 ms |
| The queue keeps as many as the process can serve in 5 s, and sheds the oldest of the rest after 1 s | Reservations, their lag, a wait that grew with the overload, and spare descriptors |
| The newest goes first, unless the oldest has waited for 4.5 to 7.5 s | A heap of random due times |
| While the open connections have a backlog, the next step waits for 90 ms | The delays of a delivery and of a flood |
| The backlog is short while the node sheds | The overload's measured duration |

## Which connection goes next

The simulation in `test_handshake_queue.py` has 4,000 clients and 100 handshakes a second, so the limit is 40 s. A cell gives the seconds until the last success, for a
backoff of up to 0, 5 and 15 s.

| The clients' timeout | Reservations | The oldest after 6 s | **The oldest after a limit that sweeps** |
|---|---|---|---|
| 3 s | 42, 44, 51 | 40, 44, 48 | 40, 43, 48 |
| 5 s | 43, 45, 53 | 40, 42, 49 (at 5.1 s) | 40, 45, 51 |
| 6 s | | 40, 48, **63** (at 6.1 s) | 40, 46, 56 |
| 10 s, as documented | 40, 40, 48 | 40, 40, 44 | 40, 40, 44 |

Newest first alone left the node idle for 3 s with a backoff of 5 s. I expected a constant limit to correct itself, because wasted handshakes raise the arrivals and so shorten
the queue. It does not: with a limit of 4 s and a timeout of 4.1 s, the recovery took 182 s.

## What each change gained

Each row is **one run** on a busy Intel Xeon machine, and counts from the nodes' start.

| Case | Before | After |
|---|---|---|
| The step and the queue: 40,000 sites on three nodes of one core, with uploads at eight times the usual rate | Last blend 72 s, and 240 sites had missed the round | 53 s, and none |
| 12,000 plain clients with P-384 and timeouts of 3 s, against 0.4.0, with that day's other changes | p50 23 s, last 34 s | 16 s, 30 s |

These were not measured by themselves:

- The state process gathers a large fleet's requests for blends for up to 0.2 s, so a fetch from the owner carries hundreds.
- [A join no longer makes every waiting poll repeat its check](bugs/bug-join-repeats-every-check.md). In a profile of 400,000 sites, most blends had taken that path.
- A front end that keeps up reads requests between every 64 blends, instead of after 0.1 s of CPU time. With 7% of a core, that had been 1.4 s, and a site repeats a request after 1 s.

## What failed

**Front ends before the kernel.** A site of 0.4.0 asks for the open round within a second of its blend, and repeats that on a new connection if it waits for 1 s. So I expected
that a kernel with a lower priority than the front ends would produce blends only as fast as they can serve the consequences. With the kernel's niceness at 9 instead of 1, and 200,000 sites on three nodes of
2 cores, the front ends still lagged, and the kernel got 0.3 to 0.6 cores. The p99 was 60 s at the first close and 28 s at the second, against 24 s at a first close with niceness 1. After a restart, the tiles
ended at 45 s, and the last blend came at 94 s. One run each, with rounds of 200 or 220 s.

**Always 64 blends between two reads.** That suits sites of 0.4.1. But 400,000 sites of 0.4.0 send more requests than the nodes can answer, and with a node paused, their blends then waited 9 s behind the tiles.
Polls reached their timeout of 30 s while their blends were ready, got 503, and went to other nodes. The p99 was 43 s and the last blend took 79 s, against 32 and 43 s on nodes of 0.4.0. A front end now sends half of its
ready blends at a time, and a poll whose blend is ready has no timeout.

**Keeping as many as were served in the last 5 s.** That underestimates the capacity when an overload begins, so a burst of 1,044 connections lost some after 1 s. The rate is now measured only
while connections wait.

**Half of the short backlog.** 28,000 sites restarted on three nodes that shared two cores, with the backlog scaled to that capacity. In two runs each, the last blend came after 52 and 56 s, and with
half of the length after 81 and 53 s. It halved the shed connections, but dropped attempts timed out instead, a quarter more often. The cores were full either way, so the length stays.

**Cheaper handshakes.** With warm caches, the server's side takes 330 microseconds: 11 to accept, 14 to wrap the socket, and the rest in OpenSSL. Without the middlebox messages, the server's cipher preference
or TLS 1.2, it stays within 6%. Resumption would save only the signature, and Python cannot keep ticket keys across a restart. The TLS library and the groups remain the host's choice.

**Tuning on rounds of 200 s.** Agents upload in the first half of a round, so such rounds keep 10 of the 12 cores busy before any close. Two runs at once on one machine also made each about 1.5 times as slow.
