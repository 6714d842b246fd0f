# A restore reinstalled a certificate that had been replaced after the backup

This entry describes release 0.3.1. [certificate-delivery.md](../certificate-delivery.md) supersedes its open cases and tests.

**Found by** an independent test of [an earlier fix](bug-restore-drops-own-certificate.md). The cluster had
returned to the generated CA, and its sites refused the restored nodes.

**Cause.** The search for the operator's own certificate skipped a generated one, and went on to the backup.

**Fix.** A generated pair at a bundle's configured paths supersedes later directories and the backup, unless
its directory predates `certificates install`. A survivor's own certificate still counts.

**Second fix.** No order of the directories covers two more cases. If `[files]` names a path that this machine
lacks, the generated pair in the cluster directory may be unused, and stopping there would lose a certificate that
only the backup has. A predecessor that is named as `--cluster` precedes its successor, and the reverse order would
prefer a restored copy that never served.

So `certificates install` records each certificate that it replaces, by node, in `certificates.replaced`. A restore
merges the records of the related directories, and skips a certificate if another directory has a replacement of it
that its own directory lacks. A plain list of fingerprints would not do: after a return to an earlier certificate, it
would list both. A replacement by hand or by 0.3.0 leaves no record, so only the first fix applies to it.

**Open.** Three orders ran on four replacements by hand: by a newer or an older certificate, in the named directory or in its
successor. Each order returned the replaced certificate in two of them.

| Order | Fails if the replacement is |
|---|---|
| The named directory first, as now | In the successor |
| The successor first | In the named directory |
| The latest start time first | An older certificate |

No order can work. With A in the named directory and B in its successor, either B replaced A after the restore, or the restore
copied B and A replaced it. A record of what each restore copied would tell these apart, and was not built. It would miss the
restores of 0.3.0, and a replacement on the node's machine, which changes no file that `restore` reads.

**The limit in 0.4.0.** Take one backup and two histories. In one, nothing follows it. In the other, the certificate is replaced, and then every disk and
directory that recorded this is lost. `restore` reads the same bytes in both. In the first, sites that trust only the operator's CA need that certificate. So it
keeps the certificate and prints its serial number, which `test_a_withdrawal_that_no_source_has_is_left_to_the_operator_to_check` asserts.

**Test.** `tests/unit/admin/backup/test_restored_certificates.py`.
