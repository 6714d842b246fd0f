# Founding a cluster once

## Problem

Three bugs had one cause. A node decided from `node.toml` and its data directory alone whether to
found a cluster, from which state, and how many members make a majority. But an emptied disk looks
like one that was never used, and `node.toml` lists the aggregators of the time when it was written.

## Evidence that the cluster has run

| Option | Verdict |
|---|---|
| Rewrite every `node.toml` at each change of nodes | The copies on the machines stay stale until the operator distributes them |
| Ship a one-time permit inside `data/` | A mounted volume hides it, and a link made to `data` lands inside the shipped directory |
| Number the first round of every founding by the clock | Versions rise, but a second cluster still acknowledges uploads that it then loses |
| **The node marks its bundle, and the admin commands mark the cluster directory's copies** | Chosen. One marked founder is enough, because heartbeats carry the mark |

With a read-only bundle, the first start and a start after a wipe have the same inputs, so no rule
can tell them apart. Such a node now founds a cluster only if the operator has created `new-cluster`
in its data directory, and it deletes that file. This costs read-only deployments one step, once.

## Which state

A restored bundle's `node.toml` holds the SHA-256 of its snapshot. A node without that snapshot is
recorded as a founder, but does not bootstrap: the others form the majority, and it rejoins with a
backfill. For bundles that 0.3.0 restored, the heartbeat of a node that has a snapshot does the same.

## Which majority

Each disk saves the voters with their epoch, and heartbeats carry both. A node counts among the
voters of the highest epoch in its state, on its disk or in any heartbeat. The first idea was to fall
back to one etcd member's answer when a majority stays silent. That fixes the empty disk, but not the
guard, nor a node that replays the log from a checkpoint with the old voters.

## If it happens anyway

An operator can delete the mark, and a bundle that was copied before 0.3.1 has none. One history admits
one disk of a node in each epoch, so a different disk of the same epoch in an active node's record
proves a second founding. The node then stops its member, reads no other node's log and answers 503.
It changes nothing on disk, because it cannot know which founding is the right one. Before, it
rejoined, and applied the other log to its state.

Writing that rule showed a fourth bug: [late mounts](bugs/bug-late-mounts-invalidate-disks.md).

Not solved: both foundings have the same etcd cluster identifier, so their members can exchange Raft
messages for the half second until the first heartbeat. A token that depends on the founders' disks
would end that, but founders that disagree on one disk would then never meet.
