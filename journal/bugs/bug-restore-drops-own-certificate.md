# A restore dropped the operator's certificates and node options

**Found by** an independent test of backups. With an operator's directory as `--cluster`, the restored
nodes presented generated certificates, and sites that trusted only the operator's CA refused them.

**Cause.** The restore read bundles only from that directory, which has none.

**Fix.** A missing bundle comes from a survivor, a related directory or the backup. The same test named three
related losses. A new host now gets any old certificate that is valid for it, such as a wildcard. `ca.pem` and
`trusted.pem` announce the highest known cutoff time. The output names each node without such a
certificate, and a public URL that `--host` dropped. Keeping that URL was rejected, because a test copy
would then send its commands and sites to the old cluster.

**Test.** `tests/unit/admin/backup/test_restored_certificates.py`.
