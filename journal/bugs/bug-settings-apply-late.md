# A site counted above its capacity

**Found by** an independent test of fleet management. A new device counted a file before it had its
join token's settings, and a second upload in a round ignored a change.

**Cause.** Settings come with the open round. The agent did not wait for that before its first
count, and an upload used the cached round.

**Fix.** The first `fetch_blend` also reads the open round, for at most 5 s. So
does `send_upload` if the round is cached. Background rounds at first read the settings up to half a round before
each upload, so a change could miss one. They now read them again after a delay of over 1 s, which
costs one request for the open round per site and round, [except in a large fleet](../site-pacing.md#the-design).

**Test.** `test_settings_apply_before_the_first_count_and_each_upload_of_a_round` in
`tests/cluster/test_managed_sites.py`, and
`test_background_upload_has_the_settings_that_changed_during_its_delay` in `tests/unit/site/test_site.py`.
