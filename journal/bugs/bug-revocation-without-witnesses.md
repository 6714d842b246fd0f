# A close or revocation took effect without witnesses

**Found by** a review of the fix for [damage to the end of a log](bug-damaged-wal-tail.md).

**Symptom.** If a majority took over 2 s to record a close or a change, nodes applied and confirmed it anyway.
Damage to one etcd log could then undo it. `sequence_conflict`, which is final, waited for no witness at all.

**Cause.** A node [published](bug-stalled-majority-serves-no-blend.md) the entry while it looked for witnesses.
Once the entry is published, no node may serve a blend without it, so an unlimited wait would have stopped all blends.

| Option | Verdict |
|---|---|
| Apply the entry, but delay the caller's answer | Blends and `round_closed` answers still rest on it |
| Let a witness's record be the publication | With one node down and one disk stalled, the third cannot tell whether the first applied the entry, so blends stop |
| Find witnesses, then publish | Right, but takes two round trips on every node |
| **The same, and every message carries what its sender has recorded, holds and knows** | Chosen |

**Fix.** A node counts toward a publication only once it knows that the entry is witnessed. An entry without
witnesses is therefore applied nowhere: its caller gets 503, and every node serves the blends from before it.
Three aggregators need one round trip, five at most two, and an aggregator that reads the entry later needs none.
`publish-log` is gone, because `witness-log` does both steps.

A node whose link to etcd's leader is cut reaches only one witness of three, since its own member lags. After 0.25 s
it asks the nodes that answered to find the witnesses instead.

**Cost.** While etcd can write but a majority of the nodes cannot, no close or revocation takes effect, and after
the first, requests other than for blends get 503. That was already so when the same fault stopped etcd.

**Tests.** `test_a_revocation_waits_for_its_witnesses_while_blends_are_served`,
`tests/unit/replication/test_publishing.py` and `test_log_quorum.py` beside it.
