# A merge of long-diverged clusters revived a token

**Found by** a review of the merge in `restore`. A site was deleted in one of two clusters, over 20,000
audit entries before the restore, and its token worked again.

**Cause.** The merge takes each cluster's own changes from the audit entries that the other lacks, and
counted dropped entries as shared.

**Fix.** Two audit logs are compared only if the oldest entry of the one that dropped more is also in
the other. Otherwise `restore` and `recover` refuse, and name the sites and operators that differ. The
records alone cannot decide, because a site that one cluster deleted looks like one that the other
enrolled. An old backup of a merged cluster, and a predecessor that its link shows to be unchanged, need
no comparison.

**Cost.** That many entries after a restore by 0.3.0 or earlier, whose link has no revision, the next restore
refuses while the old cluster's directory is still in place.

**Test.** `tests/unit/admin/backup/test_truncated_audit_log.py`. It replaces an expected failure that
required the merge to succeed without the token.
A second reviewer noticed that the replacement no longer checked a recent deletion. Put back, that check
failed with `--trust-backup-tokens`, so such a merge now keeps every withdrawal that is still listed.
