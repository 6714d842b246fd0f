# An installed RSA certificate was not served

**Found.** An independent test of ordinary use found it. 16 of 16 handshakes still gave the
generated certificate.

**Cause.** OpenSSL keeps one certificate for each key type in a context, and clients prefer ECDSA.

**Fix.** A reload replaces the public port's context.

**Cost.** TLS sessions from before a reload are not resumed.

**Test.** `test_rsa_certificate_replaces_an_ecdsa_one` in
`tests/unit/config/test_key_pair_reload.py`.
