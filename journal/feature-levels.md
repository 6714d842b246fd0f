# Feature levels

Partly superseded: nodes of level 1 no longer run beside new ones. A node raises a stored log of level 1
to level 2 at once, and only the readers of that level remain.

**Problem.** A node of 0.1.0 exits on a log entry with an unknown tag. Worse, it silently drops
unknown fields of known entries and of checkpoints, so it would apply them differently and then write
a checkpoint without them. A rolling upgrade must use nothing new until no such node can read it.

| Option | Verdict |
|---|---|
| The operator raises the level | Simple, but a forgotten step leaves every new feature off |
| Each node logs its version, and the state machine takes the minimum | The entry that says so is itself new |
| One flag for each feature | Every combination would need testing |
| **Heartbeats carry each node's versions, and any aggregator commits the common minimum** | Chosen. An old node omits the field, which reads as level 1. The command only raises, so duplicates and races are harmless |

The checkpoint's `format_version` is the level, so an old node refuses a newer checkpoint instead of
dropping its fields.

## Which nodes exist

The state lists the aggregators, but nothing lists the workers. Heartbeats know a worker only if it
has run since this node started, and a rolling upgrade restarts every node. The commit log does
know: each writer has its own etcd keys, and compaction keeps the newest value of each. So the set
is the voters, the nodes heard of, and the log's writers, less the removed names.

Two gaps remained [until 0.3.1](bugs/bug-stopped-worker-is-forgotten.md). A worker that never wrote and is down throughout is not waited for. A worker that
0.1.0 removed is waited for until `nodes remove` is repeated, because that release told the cluster
nothing. Deleting its etcd keys was rejected: a deletion is a revision without an item, which readers
skip only after two members agree, and a cluster with one aggregator has one member.

## Pinning before the level has risen

Operators need the pin exactly while old nodes still run, and level 1 has nowhere to store it:
`RoundSettings` refuses unknown fields, and a pinned 1 looks like the default. A key in `node.toml`
would need an edit on every machine. But old nodes do keep the last 1,024 admin request identifiers,
in their checkpoints too. So a pin is a settings change whose identifier has a prefix, and the raise
to level 2 turns the last such prefix into a field. An upgraded node must handle that request, so the
client looks for one.

**Checked** by `tests/faults/test_credentials.py`, on a cluster that 0.1.0 created and ran, with a
worker that is down before the first upgrade and later returns with the old code.
