# A restore kept a successor's certificate, but not its CA

**Found by** an independent test of the fix for replaced certificates. No command could reach the restored node.

**Cause.** The pair could come from any linked directory, but `trusted.pem` only from the first.

**Fix.** If the pair does not verify, the restore adds the CAs of the first directory with which it does. Always merging
all was rejected, because a CA that the operator has removed would return from a backup.

**Test.** `test_a_certificate_that_a_successor_replaced_does_not_return` in
`tests/unit/admin/backup/test_restored_certificates.py`.
