# Which connection gets the next handshake

This supersedes the fixed wait of 8 s in [handshake-cost.md](handshake-cost.md#waiting-instead-of-backing-off).

## The problem

After a full restart, the last of 400,000 sites had its blend after 95 s. Each site needs one handshake, and the clients
are not ours: their timeouts are 1 to 10 s, and their backoffs 0 to 15 s.

The first guess was that a wait of 8 s spent handshakes on clients that had already timed out. It did not: for 16,000
plain clients with a timeout of 3 s, a node made 16,064 handshakes. It checks each connection's TCP state first, and
serves the newest. The time went elsewhere.

| Finding | Change |
|---|---|
| A client that is never shed does not learn of the overload, and may open a second connection | A connection waits a third of the overload's duration, from 1 to 8 s |
| Served newest first, the oldest are shed until the overload ends. The node then idles while they back off | Reservations, below |
| A node emptied its backlog of 4,096 within 0.2 s. That is 20,000 connections a second at about 80 us, or all that the front ends got of the cores. In the first 50 s, they made 110,000 handshakes for 400,000 sites | After 2 s of overload, the backlog has 320 entries for each core. The kernel drops the other attempts |

`test_recovery.py` again requires a shed connection.

## Reservations

A deferred connection gets a reservation if the process has fewer of them than it made handshakes in the last 5 s. It
is then served first after 4.5 to 7.5 s. So the last connection is shed while 5 s of work are still queued.

The simulation in `test_handshake_queue.py` has 4,000 clients and 100 handshakes a second, so the limit is 40 s. A cell
gives the seconds until the last success, for a backoff of up to 0, 5 and 15 s.

| The clients' timeout | Newest first | Reservations after 6.5 s | **After a random time** |
|---|---|---|---|
| 3 s | 41, 44, 50 | 42, 44, 51 | 42, 44, 51 |
| 5 s | 40, 44, 51 | Not run | 43, 45, 53 |
| 6.6 s | 40, 43, 51 | **65, 91, 115** | 42, 43, 46 |
| 10 s, as documented | 40, 44, 51 | 40, 40, 47 | 40, 40, 48 |

With a constant delay, clients whose timeout is slightly longer leave during nearly every handshake. A random delay limits that
waste to 7%, which clients with a timeout of 5 s pay for the others' gain.

## Results

One node of one core, 16,000 sites with X25519, and one run each on a busy machine. The times count from the node's start.
The first blend is ready after 11 s.

| `--client` | Version | Blend: p50, last | Blends a second | Handshakes |
|---|---|---|---|---|
| `plain` | b5916678 | 22.9 s, 35.1 s | 680 | 16,064 |
| | Now | 17.7 s, 25.5 s | 1,230 | 16,279 |
| `0.3.1` | b5916678 | 19.0 s, 35.8 s | 1,050 | 16,033 |
| | Now | 16.2 s, 35.4 s | 1,230 | 16,035 |

```sh
python -m benchmarks.fleet_load --nodes 1 --cores-per-node 1 --sites 16000 --interval 50 --rounds 1 \
    --fault restart --connections-per-site 1 --front-ends 2 --client plain
```

The last row's node was idle from second 22 on. Its last sites slept in a backoff of up to 15 s.

**SDK sites** ran alternately on an idle machine of 32 cores, with the host's group P-384 and
[the earlier command](handshake-cost.md#waiting-instead-of-backing-off). Every history passed.

| Version | Last blend, from the nodes' start | Highest rate of blends |
|---|---|---|
| b5916678 | 32.6, 25.2, 25.8 s | 820, 820, 800 a second |
| ad9217ca | 24.5, 23.6, 31.6 s | 820, 900, 780 a second |

The worst run of ad9217ca waited 9 s for its host's processors. The other two took 1.7 and 1.8 times the limit that their highest rates
give, so **the target of 1.4 is missed.** The first blend comes 5 to 7 s after the start, which is 0.4 to 0.5 of that limit.

## What stands in the way

**400,000 sites on three nodes of 4 cores still miss the 60 s.** With reservations but the long backlog, the last blend came after
104 s, in one run with profilers. With the short backlog, these are single runs of 100,000 sites on three nodes of one core:

| Case | Blends from the nodes' start |
|---|---|
| No uploads for the next round | p50 42 s, last 82 s. The tiles ended at 21 s |
| The next round's uploads begin at once, on a slower machine | 26% within 60 s. The tiles ended at 34 s, and no core was idle |

It is CPU time, and not repeated handshakes: a site made 1.02 in the run of 104 s. Once the round was computed, a site cost 1.14 ms in
the front ends, including the shedding, 0.17 ms in the state process and 0.12 ms in the compute process. That is 48 s of all 12 cores, beside
starting, loading and computing. The bare handshake alone takes 19 s. Sixty seconds so need more cores, or a TLS library
with cheaper handshakes than OpenSSL 3.0.

## What gained nothing

| Trial | Result |
|---|---|
| A second chance of a reservation when a connection expires | Within 0.6 s in the simulation |
| Checking polls only every 150 ms during an overload | The state process took 0.11 of its core instead of 0.13, and the last blend was no earlier |

A backoff of up to 60 s after connect timeouts would end a retry storm on a saturated link. It was not built, because a node
without power also gives timeouts, so blends would be late after every power loss.

## Limits, and one open bug

**A flood sheds probes.** Before its handshake, a probe's connection has the same bytes as a site's, and may have the same
address. So any rule serves both with the same probability, which is below 1 in a flood. `probe_port` gives the node the missing fact.
`test_listener.py` asserts that a shed probe's retry precedes the older connections, and `test_probe_port.py` that the port needs no front end.

**Retries never fall below a fixed rate.** Behind a saturated link, a site sees only connect timeouts, and so it does when the nodes have no power. In the second case, a node can start at any
moment and then owes the blend within 60 s. So each site must try at least once a minute in both cases, and a fleet's rate has a floor that grows with its size. The cap of 15 s
leaves the rest of that minute to the handshakes. `test_failover.py` asserts that the backoff reaches the cap and stays there.

**A client that only polls cannot notice a paused node.** That node's kernel still acknowledges every packet, and a node that holds a poll sends nothing either. The bytes are the same until
the poll's `wait` ends, and the paused node can send none. Only a request to another node differs, which is what a watch is. `test_recovery.py` asserts that each other node then serves the blend.

**A pause soon after a restart is noticed late.** [Small fleets no longer have this bug](bugs/bug-pause-after-restart-is-noticed-late.md). In large ones it is open, because a node could send more. A restarted node takes 5 to 25 s to its first blend, and is as silent as a
paused one. A site that left it within 4 s would so open a second connection in every restart. Only a sign of life on the waiting
poll would tell the two apart, and aiohttp hides interim responses.
