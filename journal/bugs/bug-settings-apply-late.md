# A site counted above its capacity

**Found by** an independent test of fleet management. A new device counted a file before it had its
join token's settings, and a second upload in a round ignored a change.

**Cause.** Settings come with the open round. The agent did not wait for that before its first
count, and an upload used the cached round.

**Fix.** The first `fetch_blend` also reads the open round, concurrently and for at most 5 s. So
does `send_upload` if the round is cached. Background rounds send no further request: they read the
settings up to half a round before each upload.

**Test.** `test_settings_apply_before_the_first_count_and_each_upload_of_a_round` in
`tests/cluster/test_managed_sites.py`.
