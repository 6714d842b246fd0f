# A rotation under a slow clock left the replaced certificates valid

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

**Open.** A clock that is over 7 days fast issues a certificate that has not started at the rotation. No
cutoff time can refuse it: the new certificates would have to start later still, and etcd and the nodes
would refuse them. Refusing every certificate that announces an older cutoff was rejected, because a
restore from an older backup issues the same fields. It would take a revocation list in the site's
state, which was not built. The command warns, and names the time after which a rotation covers it. One
case of that file is expected to fail.
