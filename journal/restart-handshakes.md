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

## What gained nothing

| Trial | Result |
|---|---|
| A second chance of a reservation when a connection expires | Within 0.6 s in the simulation |
| Checking polls only every 150 ms during an overload | The state process took 0.11 of its core instead of 0.13, and the last blend was no earlier |

A backoff of up to 60 s after connect timeouts would end a retry storm on a saturated link. It was not built, because a node
without power also gives timeouts, so blends would be late after every power loss.

## Two open bugs that no server rule fixes

**A flood sheds probes.** Before its handshake, a probe's connection has the same bytes as a site's, and may have the same
address. So any rule serves both with the same probability, which is below 1 in a flood. `probe_port` gives the node the missing fact.

**A pause soon after a restart is noticed late.** A restarted node takes 5 to 25 s to its first blend, and is as silent as a
paused one. A site that left it within 4 s would so open a second connection in every restart. Only a sign of life on the waiting
poll would tell the two apart, and aiohttp hides interim responses.
