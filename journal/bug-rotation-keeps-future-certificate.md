# A rotation under a slow clock left the replaced certificates valid

**Found by** an independent test of the fixes for wrong clocks. With the operator's clock behind the
time at which the certificates had been issued, `secrets rotate nodes` succeeded, but a site still sent
its token to a replaced key.

**Cause.** The cutoff came from the clock and the previous cutoff alone.

**Fix.** It also follows every node certificate in the cluster directory. If one of them has not
started, the command refuses, because the new ones would not be valid either.

**Test.** `tests/unit/admin/provisioning/test_cutoff_time.py`.

**Open.** A certificate outside the cluster directory leaves no record. `test_slow_clock_cutoff.py` beside
that test is expected to fail.
