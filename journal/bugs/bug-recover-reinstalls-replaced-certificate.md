# `recover` preferred a replaced certificate to the survivor's

**Found by** an independent test of [an earlier fix](bug-recover-prefers-expired-certificate.md). The operator's own
certificate had been renewed on the machines before it expired.

**Cause.** The first unexpired pair won, and the cluster directory comes first.

**Fix.** A survivor's pair wins unless it starts earlier, or `certificates install` has
[recorded its replacement](bug-restore-reinstalls-withdrawn-certificate.md). Either means that a newer one has yet to be
copied to it. The other nodes' machines are lost, so those nodes get the cluster directory's pairs.

**Test.** `test_a_recovery_keeps_a_renewed_certificate` in `tests/unit/admin/backup/test_restored_certificates.py`.
