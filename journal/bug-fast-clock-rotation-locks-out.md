# A rotation under a fast clock locked out commands and sites

**Found by** an independent test that ran `secrets rotate nodes` on a machine whose clock was 30 days fast. It succeeded,
and every later command failed with "certificate is not yet valid".

**Cause.** The cutoff time was in the cluster's future, and no later certificate starts before it.

**Fix.** Before any change, `prepare_cutoff` refuses a clock that is 7 days or more ahead of the median of the nodes' clocks.

**Open.** Nodes of 0.3.0 do not report their time, so there is no check while only they answer. No command lowers a cutoff time.

**Test.** `tests/unit/admin/provisioning/test_slow_clock_cutoff.py`.
