# A damaged `certificates.issued` blocked restores and renewals

**Found by** an independent reading of [an earlier fix](bug-rotation-keeps-future-certificate.md).

**Cause.** Every new certificate is added to that file, so every command that issues one had to parse it.
A backup keeps the damaged file.

**Fix.** Only a rotation needs the record. It refuses and names the remedy; other commands leave the file alone.

**Test.** `test_a_damaged_record_of_issued_certificates_blocks_only_a_rotation` in
`tests/unit/admin/backup/test_restored_certificates.py`.
