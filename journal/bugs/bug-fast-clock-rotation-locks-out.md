# A rotation under a fast clock locked out commands and sites

This entry describes release 0.3.1. [key-epochs.md](../key-epochs.md) supersedes its open cases and tests.

**Found by** an independent test that ran `secrets rotate nodes` on a machine whose clock was 30 days fast. It succeeded,
and every later command failed with "certificate is not yet valid".

**Cause.** The cutoff time was in the cluster's future, and no later certificate starts before it.

**Fix.** Before any change, `prepare_cutoff` refuses a clock that is 7 days or more ahead of the median of the nodes' clocks.

**Open: `shared_fast_clock_rotation_locks_out`.** An independent test of the operator's tools ran the command and its node under
one fast clock, which nothing can detect at the time. After the correction, commands and sites of 0.3.0 are locked out for the
error minus 7 days. The next rotation advised `certificates renew`, whose certificates start at the same time. It now says to
wait or to create a new cluster.

| Rejected way out | Reason |
|---|---|
| Lower the saved cutoff time | Sites that have learned it refuse every earlier certificate, and a site of 0.3.1 learns it although the certificate has not started |
| Let a certificate lower a site's cutoff time | Nothing orders it against the replaced certificates, so their keys could be accepted again |

**Test.** `tests/unit/admin/provisioning/test_slow_clock_cutoff.py`.
