# A rotation of the old cluster makes sites refuse the new one

This entry describes release 0.3.1. [key-epochs.md](../key-epochs.md) supersedes its open cases and tests.

**Found by** an independent review of moves with `restore --host`, and reproduced with two real clusters and the SDK.

**Cause.** Both clusters have one CA, and a cutoff time applies to all of its certificates.

**Open.** Rotating the new cluster too ends the refusal, and the old cluster's rotation now prints that command.

| Option | Why it fails |
|---|---|
| A cutoff time for each cluster | The new cluster's rotation could no longer refuse the stolen keys of the old one, and sites of 0.3.0 keep one time for each CA |
| Restored certificates that start later | Clients with a slow clock would refuse them, and it would help for at most 7 days |
| Rotating the new cluster in the same command | Its later cutoff time makes sites refuse the old cluster, and its nodes may not run yet |

No fix is possible for sites of 0.3.0. They compare only a certificate's CA and start time with the cutoff. That must follow each
replaced certificate, which the old cluster may have renewed after the restore. The new cluster's earlier certificates are then
refused too, unless they have not started yet. For later sites, cutoffs that name a cluster and its predecessors might work. That
change of the certificates and of each client's state was not tried.

**Test.** `tests/cluster/test_rotation_during_move.py` runs the remedy. The case without it is expected to fail.
