# `last_blend` went backward after a restart with a full disk

**Found by** an independent test of the SDK. Its round was 5 before the restart, and 2 after it.

**Cause.** The site returned blends that it could not save.

**Fix.** While an older blend is on disk, `last_blend` returns that one, and `fetch_blend` and
`run_round` raise `StateError`, as those of `SiteClient` do. Background rounds and counting go on
with the newer blend, because it may lack a withdrawn peer.

**Tests.** `test_last_blend_is_no_older_after_a_restart_with_a_full_disk` in
`tests/unit/site/test_foreign_blends.py`.
