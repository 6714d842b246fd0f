# Preconditions of operators' changes

**Problem.** A route checked a request against its node's state, awaited, and then committed. Another
change could come in between: two valid settings made an invalid pair, a rotation revived a deleted
site, and a removed admin's request took effect. A paused node could commit a `revoke` minutes after the
site had been enrolled again.

| Option | Verdict |
|---|---|
| Repeat each check in the state machine | The parameter ranges would become part of the log's meaning, and each new route could forget one. It does nothing against a delayed request |
| An expiry time in each command | The state machine has no clock, and one fast clock would block all changes |
| A digest of the records that were read | `exclude` and `include` restore the digest, so a delayed `exclude` passes |
| One revision for the whole registry | Under a stream of changes through the etcd leader's node, another node would lose every race |
| A revision in each site's record | Exact, but a deleted site has no record, and a restore combines records of different histories |
| **Revisions in 4,096 buckets of sites** | Chosen. Bounded, and independent of the registry's content |

Each command names the revision of the state that it was checked against. The state machine refuses it
if its sites' buckets, or the settings, have a later one. A change of the operators or the versions
refuses every earlier command, which covers the caller's token. `ChangeCommitter` then checks the request
again, and takes the answer from the same state as the command.

A node cannot tell how long a request waited in its socket. So commands first read the revision and send
it along, and read it again after a `revision_conflict`. That also makes a rotation safe to resend,
makes `settings set --parameter` atomic, and selects a node with a quorum. A request without a revision
is checked again for 10 s, and after that only if nothing that it concerns has changed.

**Cost.** One more request for each change, a second read of the log for an operator's request with a body,
and up to 25 kB in a checkpoint. A node commits operators' changes one at a time. Two batches of 5,000
sites always share a bucket, so concurrent ones through different nodes cost one more attempt. Below
feature level 4, the state machine ignores the revision, as nodes of 0.3.0 do.

**Checked** by `tests/unit/routes/test_concurrent_changes.py`. For each of 324 ordered pairs of
requests, it holds the first between its check and its commit while the second runs on another node. The
answers and the state must equal those of one serial order. That also found a second audit entry for a
worker's removal, and a needless refusal of an aggregator's.
