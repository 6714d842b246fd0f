# Who computes which blend

## Problem

The work of a round must be split over the nodes, and finish although one of them dies, pauses or
is cut off at the close. The target is 1 s at 4,000 sites, and 4 s with a fault.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A leader assigns shards through the log | A fault costs an election and then a reassignment, and the leader can be the paused node |
| Leases on shards | A paused node holds its lease until it expires |
| Every node computes everything | No failover at all, but no speed-up from more nodes |
| Owners compute, and the others proxy to them | Each blend crosses the network twice, and a paused owner stalls its proxies |
| **Demand first, then rendezvous hashing, then takeover** | Chosen |

Blends are bit-identical, so computing one twice is harmless, and nodes need not agree on anything.
A node computes first for the sites that are waiting on it, whoever owns them. So failover is the
site's second request ([hedging.md](hedging.md)), and needs no failure detector on the server. The
shard map only tells sites where to wait, and makes sure that the blends of absent sites exist.

Takeover uses the node's own time as its scale: a peer is late after twice that, plus a second. A
fixed timeout would be wrong at either 4,000 or 100,000 sites.

## Old rounds

A bus that returns in the morning asks for a blend of the evening before. Recomputing means loading
that round, and 1,500 buses spread over 48 of them. Storing every blend would double the disk.
But only a site's *last* blend can ever be asked for. So when a site misses a round, the node that
computed its previous blend sends it to the site's owner and standby, which keep it on disk.

## What went wrong

Liveness was assumed to be stable. On saturated nodes heartbeats timed out, so shard maps changed,
each change sorted 40,000 sites on the event loop, and sites opened connections to their new owners.
The cure was to remove the saturation ([node-speed.md](node-speed.md)).
