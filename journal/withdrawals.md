# Withdrawing a site from other sites' counts

**Problem.** A site retains its best earlier blend until `settings_digest` changes. That digest hashed
the excluded sites of the round, which were fixed when the round opened. So:

- `revoke` and `rotate` changed nothing. With six of eight peers labelled 4 too high and then revoked,
  a site without labels still had an MAE of 4.0 five rounds later, in an earlier trial.
- An upload after `sites exclude` entered the blends of the open round: 2.2 in the same trials.
- `delete` changed the digest for one round only, so a site that missed that round kept its blend.
- Every round's record listed every excluded site, whether or not it took part.

| Option | Verdict |
|---|---|
| List revoked sites in the record too | It grows with every site that was ever retired, and cannot describe a rotation |
| Tell each site whether its own peers were withdrawn | A blend would depend on earlier rounds, which breaks P2, or would have to name its peers |
| Only let retained blends expire | Wrong counts continue until then |
| A counter of withdrawals | Correct, but it voids the fleet's retained blends even for a site that never uploaded |
| **The first round whose blends are valid** | Chosen. One integer, which rises only if the site took part in a round that is still valid |

The close completes the record with that round, and with those withdrawn sites that have an upload in
the closing round. The log orders withdrawals and the close, so every node writes the same record, and
a blend remains a function of the record and the uploads. The digest hashes the integer and not the
list, which now varies with who is online.

A rotation counts as a withdrawal, because the cluster cannot tell the site's uploads from a thief's.
`include` still waits for the next round, because an upload in the open one may predate the repair. A
restore voids [unless it knows that no site was withdrawn](bug-restore-expires-retained-blend.md). An upgrade sets the
round if the registry shows an earlier withdrawal.

**Cost.** One withdrawal makes every site drop its retained blend, and not only those that had the site
as a peer. Each continues with its newest blend, so only a site without labels whose peers are all
offline notices. Algorithm version 2 keeps its bytes, so a cluster that pins it gets the exclusion from
the open round, and [voiding only from feature level 4 on](bug-pinned-version-keeps-withdrawn-site.md).

**Checked** by `tests/cluster/test_site_corrections.py`, which repeats the first trial on three nodes
for all four commands, also for a site that is offline in the round of the withdrawal. After `revoke`
and after `exclude`, the MAE fell from 4.0 to 0.0 at the next close, and stayed there for
five rounds.
