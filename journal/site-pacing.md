# How a site paces its requests

This supersedes the backoff rules of [recovery.md](recovery.md), and the open bug at the end of [restart-handshakes.md](restart-handshakes.md).

## The problem

Once [the load driver behaved as agents do](load-driver.md#the-driver-was-easier-than-real-sites), 400,000 sites of 0.4.0 collapsed even an ordinary delivery. In three rounds, with a pause and a
restart, they hedged 2.3 million requests for the open round. They made 2 million handshakes, of which the first connections and the restart need 1.3 million.

| When | What one agent of 0.4.0 sends | Now |
|---|---|---|
| Its start | A blend, the open round, the blend again, and a definition. For a while, the next version sent the first two at once, on two connections | A blend, the open round and a definition, on one connection |
| Its first round | 2.3 handshakes: a random node, the owner and the standby | The same |
| An ordinary round | An upload, a poll every 40 s, perhaps a watch, and the open round within 1 s of its blend, which is in the middle of the delivery. For a while, also the open round before the upload | The same after the delivery. A fleet that fills its rounds reads the open round once |
| A node is paused | Two thirds of the sites need a new standby, and connect during the delivery. Slow requests are hedged after 2 s on a new connection | They connect after the delivery. In a large fleet, such a hedge waits 11 s |
| A full restart | Two attempts a second while the ports are closed. Then the poll hedges its handshake, and 30 s after the close the next round's request starts its own attempts: up to six at once | One attempt at a time, and nothing beside the poll for half a round |

## The design

Each rule needs to know how large the fleet is for its cluster. `expected_blend_seconds` measures that, but it was 0 in a fleet's first round and after a restart. A node now reports at least
250 microseconds for each site and core, which also holds back the watches of older sites. A site takes four times the value as the time for one handshake of every site.

| Rule | It replaces |
|---|---|
| The limit of a backoff is a third of the failures' duration. While no node can be reached, it is at least `expected_blend_seconds` | Two doubling limits, and a third rule for shed connections |
| After a failed handshake, a site without a connection makes one attempt at a time, with one backoff | Three attempts for each request |
| A hedge that needs a handshake waits for the time of the fleet's handshakes, from 1 to 10 s | A fixed 1 s |
| After a failure, only a fleet whose handshakes take over 2 s opens no connection for a watch | Three conditions on which node had failed |
| An agent waits half a round for a late blend, up to 120 s | 30 s, or a quarter of the time since its upload |
| The next request waits for twice `expected_blend_seconds`, from the close or a later failure. It is then spread over 16 times that value, up to half of the rest of the round | A random second |

**Why a small fleet still reads the open round twice.** The first answer gives the round's length, and the second the settings at the time of the upload. With one request, a site would have to
assume the old length, and would miss rounds after an operator has shortened it. A round cannot be much shorter than 16 deliveries, so a wait of that length is safe. A header on the blend would remove the
first request everywhere. It was not built, because the fleets that still send it have CPU time to spare.

## Results

Each column is **one run** of the load driver on a busy machine. Three nodes share two cores, and the driver has two more. The nodes' start takes half of the restart here, so only a run at full size shows the gain in time.

| 16,000 sites, all nodes down for 15 s | 0.4.0 | New backoff, hedges and wait for the blend | And the later next request |
|---|---|---|---|
| Nodes' start to blend: p50, p99, last, s | 18.4, 28.0, 30.8 | 16.8, 26.3, 29.7 | 16.8, 22.8, 24.2 |
| Handshakes before its blend: any site, one of the last 10% | 1.28, 1.74 | 1.08, 1.52 | 1.02, 1.01 |
| Hedged polls and requests for the open round | 32,377 | 49 | 2 |
| Timeouts | 26,348 | 5,968 | 1,495 |

```sh
python -m benchmarks.fleet_load --sites 16000 --interval 75 --rounds 1 --start-fraction 0.05 --upload-window 0.98 \
    --fault restart --outage-seconds 15 --client 0.4.1
```

| 20,000 sites, a node paused, `--interval 90` | 0.4.0 | Now |
|---|---|---|
| Close to blend: p50, p99, last, s | 5.5, 9.9, 39.7 | 4.4, 5.2, 5.2 |
| Handshakes before its blend: any site, one of the last 10% | 0.06, 0.33 | 0.01, 0.02 |
| Hedged requests for the open round; shed connections | 7,209; 4,452 | 65; 0 |
| Uploads during the delivery, and their receipts' p99 | 17,058; 2.1 s | 222, all of busy sites; 4.1 s |

The second handshake that a small fleet may now make after a restart was not measured.

## A saturated link: less traffic, but no recovery

In a network namespace, `tc`'s token bucket limited the loopback to a number of packets a second, with a queue of about 4 s, from the moment of a restart. Sites and nodes shared it, as they did
[on separate machines](time-table.md#separate-machines-measure-their-network). Each row is one run, with 4,000 or 8,000 sites. **In none did half of the sites have a blend within 120 s.**

| Client | The link, in packets a second for each site | Offered, once saturated |
|---|---|---|
| 0.4.0 | 1 | 2.9 to 4.3, rising |
| The new backoff alone | 1 | 3.2 to 4.1. The fleet was too small for the rules that depend on its size |
| **One attempt at a time** | 1 | 1.0 to 1.9 |
| And a reset instead of a close after a timeout | 1 | 1.0 to 1.5 |
| One attempt, with a connect timeout of 20 s; of 30 s | 1 | 1.3 to 1.7; 1.2 to 1.4 |
| One attempt, with a backoff of up to 45 s; 120 s, from the second minute on | 1 | 1.0 to 1.7. The queue fell to 1 s, and then grew again |
| 0.4.0 | 2.5 | 3.0 to 4.3, and 1,707 polls got a handshake |
| **One attempt at a time** | 2.5 | 2.5 to 3.7, and 12,675 polls got one |

The guess was that the retries' rate alone keeps the link full. But the nodes' own calls wait in the same queue, so they lose their quorum. Each handshake that succeeds then ends in a 503 with
`Connection: close`, and its site connects to the next node at once: 26,000 times in the last row. An abandoned attempt also costs about 24 packets, mostly repeated SYNs and their answers.
So no longer timeout or backoff helped, and none was kept; a longer one would also delay blends after a power loss. What remains to try is that a node keeps the connection when it hears no
other node, and that a site backs off after every refusal once they have lasted a minute. Until then, the nodes' own traffic needs its own queue or link.

## Slow uploads in the audit

[The audit](promise-audit-0.4.0.md) saw uploads of up to 42 s, and suspected the SDK. Fifty clients of each version uploaded while two nodes, and then all three, were down. The outages lasted 24 and 42 s
until the nodes were ready. The longest uploads took 28.4 and 43.1 s with 0.4.0, and 28.8 and 42.8 s now. So an upload takes the outage and at most 5 s more, and no defect of the SDK showed. The audit's own faults were not repeated.
