# A key in a certificate's file was leaked or erased

**Found by** an independent test of backups. `backup --without-secrets` stored it. A renewal, an installation or a rotation erased it, and the node failed at its next start.

**Cause.** Both took a file's role in `node.toml` for its content.

**Fix.** The backup removes each private key's PEM block. A new certificate keeps the keys in its file, and a new pair is written as one file if the old one was.

**Test.** `test_a_file_with_a_certificate_and_its_key_keeps_both` in `tests/unit/storage/test_key_pairs.py`, and `test_a_backup_without_secrets_omits_a_key_beside_a_certificate`.
