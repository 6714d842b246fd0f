# Where a restore takes its credentials from

The first sections describe 0.3.1. [The last one](#one-source-from-040-on) replaces its merge.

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
| A site, in both | [The later change](bugs/bug-merge-ignores-later-rotation.md) of its token, of each tag and of its exclusion |
| Operators or site keys, in one registry | That registry's operators |
| Operators or site keys, in both | A refusal. The keys are sealed to each admin, so they cannot be combined without every token. With the trust option, each removal is kept, and a token from a lost key is revoked |

Comparing the sites' records alone was rejected: it cannot tell a site that one cluster deleted from one
that the other enrolled. It still serves for feature level 1, which has no audit log.

The audit log keeps 20,000 entries. A merge of two clusters that diverged earlier than that
[is refused](bugs/bug-old-divergence-revives-token.md).

## Evidence

`tests/unit/admin/backup/test_random_restores.py` runs seeded sequences of changes, backups,
rehearsals, lost disks and directories, wrong clocks, restores and recoveries on real directories with
simulated nodes. Release 0.3.0 failed all 24 cases of the first 12 seeds. The new code passed 400 seeds
of both tests.

## One source, from 0.4.0 on

**Problem.** The merge rebuilt the order of two clusters' changes from the times and texts of their audit entries. Two histories
can leave the same entries, so it misordered enrollments of 0.3.0, and repeated merges revived a token in 2 of 9,000 random
histories. Each fix had added a rule. Commit `a183d6f6` has that design.

Only one property needs every source: a withdrawn token stays invalid. That is a union of sets, and has no order. So the
registry is now that of `--cluster`, less the union, and the other differences are printed.

| How to know what a source has withdrawn | Result |
|---|---|
| Every generation below the site's next one, except the valid one | Needs no new state, and misses nothing. But a restored cluster's generations start at its first round, so an untouched rehearsal seems to have deleted every site that was enrolled later |
| Only a stored set of hashes | Exact, but no release has stored one |
| **Hashes from level 5 on, and generations for a registry that has run below it** | Chosen. Exact for a new cluster. For an upgraded one it errs only toward revoking, and prints the site |

For old data, one fact still comes from the audit log: whether an absent site or operator was removed, or never added. That
is set membership, and reads no time. If the log has dropped entries that the other registry may lack, absence counts as removal.

**Cost.** Eight bytes for each withdrawn token, for ever: rotating a million sites grew the checkpoint from 36.9 to 44.9 MB.
Uniting two such registries took 6.5 s (`python -m benchmarks.withdrawals`, one run on a busy machine). A site that only
another cluster has enrolled must be enrolled again.

**Rehearsals.** 0.3.1 ignored one whose last change was older than its source's, by their clocks. Uniting its withdrawals
would lock a real site out, and ignoring them revives a token if `--nodes` was used to grow a cluster. Nothing but the operator
knows which, so `restore` refuses and asks for `--cluster` or `--ignore`. A rehearsal that changed no token, or was deleted,
needs no option. A successor with new tokens is no longer followed either: the error names it.

**The admin token** seals the site keys, so a restore cannot drop it. The first design refused if another source had withdrawn
it. The only way forward was `--trust-backup-tokens`, which every restore after lost disks needs anyway, and the restored cluster then
accepted the withdrawn token. But the restore has that token, so it now unseals the keys, adds one, and seals them to a new token, as
`secrets rotate admin` does. It refuses only if no directory has the withdrawn token.

**Wrong guesses,** each found by a test or by reading a release's source.

- 0.2.0 audits only the first sites of a long list, followed by "and N more". Such an entry now covers every absent site.
- The first version stored only the hashes of the tokens that it revoked itself. A random history then revived one that had
  been valid only in a third source. Every source's outdated tokens are now recorded.
- An old removal of `ana` in another cluster removed every later `ana`, in each later restore. The registry now keeps
  the digests of the entries that it has applied.
- The rule for old data also hid differences: a token that only the earlier cluster had issued looked replaced. Only certain
  withdrawals are now left out of the output.
- A site that one cluster revoked or deleted, while the named one rotated its token, stayed valid without a line in the
  output: no token of the named cluster was withdrawn, and the other had none to lose. It is now printed.
- The audit action `sites rotate --keep-uploads` did not mark disks that lack it as an old copy.

**What remains.** A withdrawal without a hash passes into a restored cluster only if some source still had the token, or its
record. A later restore that names a third cluster must read the original source again.

**Evidence.** `test_random_histories.py` forks and restores clusters under random clocks, with whole and truncated audit logs.
At level 5 the result must equal the model, and at level 4 it must be a subset. Reversing the sources changes nothing.
`tests/compatibility/test_released_withdrawals.py` uses backups that each of the four releases wrote.
