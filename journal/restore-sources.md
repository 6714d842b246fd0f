# Where a restore takes its credentials from

**Problem.** Release 0.3.0 took the registry with the highest revision among the backup, the named
cluster and every directory that had been restored from it. Revisions of clusters that have diverged
say nothing about each other, and any audited command raises them. Tests found restores that took a
rehearsal's admins, an unrelated cluster's CA, and revoked tokens. `recover` had its own, shorter code.

| Option | Result |
|---|---|
| Read only the named cluster | The default `--cluster` is the backup's origin, so a second restore would revive what the first restored cluster had revoked |
| Apply the withdrawals of every linked cluster | A site that was deleted in a rehearsal would be locked out |
| Refuse whenever a linked cluster has changes | Every rehearsal would push the operator to `--trust-backup-tokens`, in the middle of an outage |
| Record how each cluster was made, merge those that served sites, and refuse only what is undecided | Chosen |

[The manual](../docs/backup.md#tokens-after-a-restore) has the rules. Addresses always come from the
named directory, and only its own running nodes or disks prove that it lacks no change.

## Rehearsals

The first version ignored every cluster that was made with `--nodes` while its source ran. But that is
also how a local cluster grows, so it would have revived tokens. A rehearsal is now ignored only if its
source still ran after the rehearsal's last change. The random test then found a needless refusal
after a fast clock, so a link also has the source's revision plus round, which needs no clock.

## Merging

A restore keeps the audit log, so the entries that only one registry has are the changes that the other
lacks. If only one has changed sites or operators, it is taken whole. Otherwise:

| Changed | Result |
|---|---|
| A site, in one registry | That registry's record |
| A site, in both | [The later change](bug-merge-ignores-later-rotation.md) of its token, of each tag and of its exclusion |
| Operators or site keys, in one registry | That registry's operators |
| Operators or site keys, in both | A refusal. The keys are sealed to each admin, so they cannot be combined without every token. With the trust option, each removal is kept, and a token from a lost key is revoked |

Comparing the sites' records alone was rejected: it cannot tell a site that one cluster deleted from one
that the other enrolled. It still serves for feature level 1, which has no audit log.

The audit log keeps 20,000 entries. A merge of two clusters that diverged earlier than that
[is refused](bug-old-divergence-revives-token.md).

## Evidence

`tests/unit/admin/backup/test_random_restores.py` runs seeded sequences of changes, backups,
rehearsals, lost disks and directories, wrong clocks, restores and recoveries on real directories with
simulated nodes. Release 0.3.0 failed all 24 cases of the first 12 seeds. The new code passed 400 seeds
of both tests.
