# 128 reserved spaces refused every upload permanently

**Found by** an independent test of [the reserved spaces](bug-few-sites-take-shared-capacity.md). 200 sites each
used a space of their own for three rounds. After their correction or revocation, every upload to another space
got `too_many_spaces`, in empty rounds and after a restart.

**Cause.** Reserved spaces counted against new ones, to bound their growth. With 128 of them no new space fitted,
and only a round with an upload replaced them.

**Fix.** A reservation only admits a space, and never refuses another. The bound is now on the reservations: a
close keeps 64, first the reserved spaces that are still in use, and then those with the most sites. A round
thus has at most 128 shared spaces. Releasing the reservations after an empty round was rejected: that round
would still refuse uploads, and an outage would end the protection.

**Test.** `test_reservations_refuse_no_space_and_stay_bounded` in `tests/unit/control/state/test_shared_limits.py`.
