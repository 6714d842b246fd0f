# A site with a slow clock refused renewed certificates

**Found by** a review of [stale-uploads.md](../stale-uploads.md). With a clock between the start of the CA and
that of the nodes' certificates, a site stayed offline.

**Cause.** Only the CA's own certificate counted as proof of a slow clock.

**Fix.** Any certificate that the CA has signed is such a proof, and OpenSSL reports "not yet valid" only
after it has verified the signature. That error suspends its date check for an hour of the site's clock. The
client itself still refuses a server certificate that has expired by that clock, or that predates a cutoff.
It does [the same for each CA](bug-slow-clock-trusts-expired-ca.md).

Starting every certificate with the CA would also help other clients. But
[cutoffs](../certificate-cutoff.md) order certificates by their start, also after a restore from an older backup.

**Cost.** At most a few failed handshakes an hour for such a site.

**Not fixable.** A clock that is past a certificate's end looks exactly like an expired certificate. It has no `xfail`
test, because the test below requires a refusal of the same handshake.

**Test.** `test_clock_before_a_renewal_connects_but_refuses_expired_and_foreign_certificates` in
`tests/unit/site/client/test_tls.py`.
