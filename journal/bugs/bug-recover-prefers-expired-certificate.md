# A recovery preferred an expired certificate to a survivor's valid one

**Found by** an independent test of [an earlier fix](bug-restore-drops-own-certificate.md). The operator had
renewed the certificate only on the nodes' machines, and no site reached the recovered cluster.

**Cause.** The first intact pair won, and the cluster directory comes first.

**Fix.** The first unexpired pair wins. If all have expired, the first is kept, because the clock may be wrong.

**Test.** `test_a_survivors_certificate_replaces_an_expired_or_generated_one` in
`tests/unit/admin/backup/test_restored_certificates.py`.
