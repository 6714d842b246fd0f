# A renewal with 0.3.0 drops the names that revoke certificates

This entry describes release 0.3.1. [oldest-supported-release.md](../oldest-supported-release.md) supersedes its open cases and tests.

**Found by** a reading of [the fix that added them](bug-rotation-keeps-future-certificate.md), and reproduced with a real node and
the command of 0.3.0. A site with an older `ca.pem`, which first met the node after that renewal, sent its token to a replaced key.

**Cause.** Release 0.3.0 writes only the cutoff time into a certificate. `ca.pem` and `certificates.cutoff` keep the revocations,
so do the sites that have learned them, and a renewal with 0.3.1 announces them again.

**Open.** Released code cannot change.

| Option | Why it fails |
|---|---|
| A format of `certificates.cutoff` that 0.3.0 refuses | Every command of 0.3.0 reads that file, so none would work during an upgrade or after a rollback. Another copy of the directory would still renew |
| Nodes add the names | Only the CA can sign them, and no node has its key |
| Nodes refuse such a certificate | A site would find no node once the previous certificate expires, or after a restart, when its file is gone |

The manual says to renew with 0.3.1.

**Test.** `tests/compatibility/test_released_fast_clock.py` runs the remedy. The case without it is expected to fail.
