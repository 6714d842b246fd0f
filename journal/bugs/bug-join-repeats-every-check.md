# One join made every waiting poll repeat its check

**Found by** a profile of 400,000 sites, once the load driver sent joins. A fifth of the front ends' time after a close went to blends that waited for a second check of their token.

**Cause.** A check was valid for one version of the registry, which a join changes too. A join withdraws no token.

**Fix.** Only an operator's command ends a check.

**Test.** `tests/unit/delivery/test_long_poll.py` counts the checks across a join.
