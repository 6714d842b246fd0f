# A rule for each field of the state, and an identity for each source

**Problem.** [A restore](restore-sources.md) took the `Registry` from the old cluster, and every other field from the backup. Nobody had
decided that for the other fields: it followed from the class in which a field was declared. Four bugs came from it: replaced
certificates, withdrawn keys, definitions of spaces and `change_id`s were those of the backup. Two more came from sources that were
known by their path.

## Fields

| Option | Verdict |
|---|---|
| Copy each forgotten field | The next field is forgotten in the same way |
| Move the fields into `Registry` | Still a rule by position, and it cannot say "merged" or "reported as lost" |
| Take everything but the rounds from the old cluster | A restore could not undo a wrong retention: the restored rounds would expire at the first close |
| **One table of rules, and a test that compares it with the fields** | Chosen: `admin/backup/state_rules.py` |

A second test requires each field that comes from the old cluster to be in `registry.snapshot`. That file can be the newest source,
and then used to hide the key record of the disks.

The backup's state now rises to the old cluster's feature level before it takes that cluster's fields. Otherwise the encoding of the
lower level omits them, or the upgrade at the first start replaces them.

## Disks

A disk of several nodes has a record with its `cluster_id`. A one-node cluster has it only in `commit-log.sqlite`, whose loss is the
reason for `recover`, and which lacks it before 0.3.1.

| Option | Verdict |
|---|---|
| A new identity file | Helps no disk that exists today |
| Read only `data/` inside the bundle | Breaks a local cluster with another `data_directory` |
| **The stored id if one is readable, and otherwise the checkpoint's content** | Chosen |

A checkpoint is the cluster's own if it knows the directory's admin token, as valid or as withdrawn. Below level 5 a replaced token
leaves no hash, so the node's address also suffices, but only inside the bundle or while no token is recorded. A predecessor or
successor knows that token too, but [its rounds differ](bugs/bug-related-disk-passes-for-own.md).

## Directories

Sources are grouped by `cluster_id`. The newest registry of a group counts, and the group keeps its link and its `--ignore`.
`registry.snapshot` now names its cluster, because an operator's directory gets a new `cluster.toml` after a restore and keeps the old
file. A file without the name is older or a predecessor's if its `min_token_generation` is below that of a state.

## Certificates

The log's replaced fingerprints are a set, so they cannot tell "first, second" from "first, second, first". Dropping every
certificate in the set would lock sites out after a rollback, or after a wildcard certificate was replaced on one node only. So the audit
entry of an installation now has the new certificate's SHA-256, and a node's last entry decides. For entries of 0.4.0, a certificate stays
only if its directory has itself recorded the replacement, and so has installed it again since.

## What no source records

Two cases stay open, each with an expected failure. In both, two histories leave the same bytes in everything that a restore can read.

- **`restore_lacks_unseen_revocation`.** Another directory revokes a token after the last backup, and every disk that has the revocation
  is lost or is replaced by an older copy. Without the revocation, the token must work, because sites need no change. The backup's own
  directory now counts as a witness, which covers a revocation from there. Revoking every token would be safe, but locks out the fleet.
- **`restore_keeps_unrecorded_replacement`.** The operator replaces a certificate by hand on a machine that is then lost. Keeping no
  certificate of the operator's CA would be safe, but locks out every site that trusts only that CA.
