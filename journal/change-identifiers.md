# How long a change's identifier is kept

**Problem.** The state kept the last 1,024 values of `change_id`. A script with one request for each
of 4,000 sites passes that, and its repetition [revived a revoked site](bugs/bug-change-id-is-forgotten.md).

| Option | Verdict |
|---|---|
| A higher count | Any count is too low for some fleet, and no document could state a time |
| As long as the receipts | That is a number of rounds. Short rounds and early closes make it minutes |
| Identifiers that carry their time, and a refusal of old ones | Exact for all time, but 0.4.0 documents a random value |
| A map from each identifier to its time | About 35 MB for a million, which a checkpoint encodes item by item |
| **Concatenated 8-byte hashes, for each of the newest 32 days that had a change** | Chosen |

The day comes from the open round's deadline, which follows the cluster's time. Days are bounded by
count, so a clock that jumps ahead deletes one day at most. The state machine refuses a command with a
known identifier, so overlapping attempts need no conflict of revisions. Its node then prepares the
answer again, and commits nothing.

**Cost,** on one core of a busy machine, in two runs: with a million identifiers from one day, a
checkpoint has 8 MB more, and applying a change takes 6 ms instead of 0.02 ms. With few, nothing changes.

## Joins and revisions

A join must conflict with a conditional change of its site. Raising the site's bucket would do that,
but a batch of 5,000 sites covers 70% of the 4,096 buckets. During a rollout, or a flood from a leaked
join token, nearly every attempt at a large change would then conflict. So the latest 4,096 joins are
kept by the full CRC-32 of their site, and only older ones move to their bucket.
