# Who may have a token, and what a restore may assume

This replaces two rules of [credentials.md](credentials.md): that a restore may rely on
`registry.snapshot`, and that a node may trust its bundle's admin verifier without a quorum.

## Tokens that an admin keeps

**Problem.** `sites enroll` prints existing tokens again, so one command gives an admin all of them,
and `operators remove` said nothing about it. Reading the code showed two more paths. Each change
through the CLI saved the site keys, sealed to the caller's token, in the caller's directory. An admin
also knows the tokens of the operators that it added.

| Option | Verdict |
|---|---|
| Print each token only once | An interrupted enrollment could not be repeated, and the first admin still has them |
| Derive the answer from the audit log | The log is bounded, so an admin could push its own entries out |
| A set of sites for each operator | A million identifiers for each admin, in every checkpoint |
| **For each site, an index into the distinct sets of operators** | Chosen. One byte of a checkpoint for each site; a new token resets it |

A snapshot with the caller's sealed keys counts as a disclosure of every token under those keys. The
CLI asks for one only in `backup`. Removing an admin or replacing its token also adds a site key, so
later tokens are safe without a second command. Nothing was recorded before feature level 3, so the
admins of that time are assumed to have every key of that time.

Audit entries name every site. The sender compresses a long list, and the state machine stores those
bytes, so nodes with different zlib versions still agree.

## Revocations after a loss

**Problem.** `restore` trusted `registry.snapshot` if the cluster had one admin, but that admin can
also revoke over HTTP. The same kind of fault was in four more places: `recover` from a minority that
had been cut off, a disk whose last checkpoint was damaged, a successor whose directory was gone, and
`--cluster`, which ignored successors.

A revocation is confirmed once a majority has its checkpoint, so only the running cluster or an intact
majority proves that none is missing. Everything else needs a flag. Waiting for every aggregator would
let `recover` do without one, but then a single dead node would block revocations.

A node without a quorum has the same lack of proof. It shows its status and the dashboard's overview,
which name no site, to the operators that it last knew, because an outage must be diagnosable. With an
empty disk it knows none.
