# A rotation under a slow clock left the replaced certificates valid

This entry describes release 0.3.1. [key-epochs.md](../key-epochs.md) supersedes its open cases and tests.

**Found by** an independent test of the fixes for wrong clocks. With the operator's clock behind the
time at which the certificates had been issued, `secrets rotate nodes` succeeded, but a site still sent
its token to a replaced key.

**Cause.** The cutoff came from the clock and the previous cutoff alone.

**Fix.** It also follows every node certificate in the cluster directory. If one of them has not
started, the command refuses, because the new ones would not be valid either.

**Test.** `tests/unit/admin/provisioning/test_cutoff_time.py`.

**Second fix.** A load balancer's certificate, or a deleted bundle's, left no record. The CA now writes
each start time to `certificates.issued`, which backups keep. For those of other directories and earlier
releases, the cutoff also follows the median of the nodes' clocks. `test_slow_clock_cutoff.py` beside
that test has both. Such an unrecorded certificate still survives if its issuer's clock was ahead of both
clocks at the rotation.

**Third fix.** A clock that is over 7 days fast issues a certificate that has not started at the rotation. No
cutoff time can refuse it: the new certificates would have to start later still, and etcd and the nodes
would refuse them. So the rotation revokes each recorded start time `S` after its cutoff time `T`. Later
certificates and `ca.pem` have the name `S.T.revoked.invalid`, until a cutoff time passes `S`. A client
stores it beside its cutoff times, and refuses a certificate that starts at `S` and announces less than `T`.
A renewal that happens to start at `S` announces `T`, and so stays valid. Sites of 0.3.0 ignore the name,
so the command still warns. The test is `tests/unit/site/client/test_revoked_start_times.py`.

**Failed attempt.** Refusing every certificate that announces an older cutoff time needs no record. It
failed two of that file's four cases of valid keys: a node between the first and second pass of a rotation,
and a cluster that was restored from an older backup.

**Open.** A certificate of a fast clock survives if the rotating directory has no record of it. Its fields are
those that an older backup issues when that time has really come, so a client cannot tell the two apart.
One case of `test_slow_clock_cutoff.py` is expected to fail.
