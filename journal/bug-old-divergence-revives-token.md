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

**Cost.** That many entries after the loss of a cluster's disks, a restore refuses while the lost cluster's
directory is still in place.

**Test.** `tests/unit/admin/backup/test_truncated_audit_log.py`. It replaces an expected failure that
required the merge to succeed without the token.
