# Telling a failure from lost data, and ready from running

## Problem

Four faults had one shape: a node drew a strong conclusion from weak evidence.

| Evidence | Conclusion | Result |
|---|---|---|
| It can read the log | It is ready | With a follower's etcd peer port blocked, reads failed over to the other members. `cluster restart` then stopped one of the two real voters |
| etcd exited three times | Its files are damaged | An older etcd program made the node delete an intact directory |
| A read raised `OSError` | The record is absent | EIO or EMFILE on two nodes could count as data loss |
| No node supplied a record | Try again later | After one flipped bit on a one-node cluster, its round answered 503 for good, and sites that wait for a missed blend stopped uploading |

## Readiness

| Test of "can vote" | Verdict |
|---|---|
| `leader` in the member's status | A follower that hears the leader but cannot answer still names it |
| The applied index advances | It does not on an idle cluster |
| A write through the own member | It grows the log on every node twice a second |
| **A linearizable read on the own member** | Chosen. It needs a message each way with the leader, and a learner refuses it |

One flag used to decide readiness and shard ownership. With the stricter readiness, a NOSPACE alarm
would have left no owner of any shard, although every node could still compute and serve. The
heartbeat now has both `ready` and `is_serving`.

The disk is probed with a write of its own each second. The result of the last upload's write would
never clear on a one-node cluster behind a load balancer, which sends an unready node no upload.

A restart requires 5 s of unbroken readiness, because a node needs 3 s to notice that it cannot
vote. The test blocks the port and starts the restart at once.

## The full commit log

The first version compacted to the recorded checkpoint, defragmented and cleared the alarm. That
frees nothing if the entries after that checkpoint fill the quota, and recording a newer one is a
write. Now the node stores the checkpoint on a quorum of disks, which needs no etcd, compacts to it,
and records it afterwards. If it crashes in between, aggregators find that checkpoint on their own
disks. The same fallback covers a damaged newest checkpoint. etcd 3.4 also refuses read-only
transactions above its quota, so the checkpoint pointer is read with a plain range.

## When etcd's files are replaced

| Rule | Verdict |
|---|---|
| Any three exits | The fault |
| All exits except a list of known messages | An unknown message deletes data |
| Run the program on an empty directory as a control | An older program passes it |
| Rename the directory instead of deleting it | The member is removed from etcd by then, and the older program cannot rejoin |
| **The fatal message names storage and no outside cause, or the member is no longer listed** | Chosen. An unknown message costs availability of one node, and shows in `status` |

Besides, no exit counts and no rejoin begins while the program is older than the cluster's version.

No build of etcd 3.6 was available, and reading its source did not show why a learner of an idle
cluster waits for the next write. A joining node now writes a filler key each second until it is
promoted, which removes the condition whatever its cause. That is untested on 3.6.

## A lost upload

Blending without it would break P2, so the round has no blends. A new error code would be clearer,
but released sites already continue after `blend_expired`, so that code carries the explanation.
Recording the loss in the log was rejected: a copy that reappears, such as a disk that was only
unmounted, should count again. Each read decides anew, and a job that found a loss retries every 30 s.

## Restore and withdrawn tokens

| Where later revocations are found | Gap |
|---|---|
| The running cluster | It is usually gone |
| Checkpoints on its disks | One was written up to a second after a revocation, so a crash could lose it |
| etcd's files, through `--force-new-cluster` | A follower's commit index is not synced, and it needs etcd on the operator's machine |
| A copy in the cluster directory | It misses calls to the API and other copies of the directory |

`restore` takes the newest of the first, second and fourth. The gap of the second is closed: a node
stores a checkpoint on a quorum before it confirms a withdrawal, so any majority of disks has it.
A second restore from the same backup would miss what was revoked in the first restored cluster, so
a cluster directory lists its successors. [restore-sources.md](restore-sources.md) has the later rules.
