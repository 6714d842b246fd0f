# A merge revoked a site's token without naming the site

**Found by** an independent test that enrolled a site under a clock that was 1 h fast, and rotated its token in two clusters
within that hour.

**Cause.** A shared entry that is later than both clusters' own entries may have issued the token, after an earlier merge. The
other cluster may then have withdrawn it, so the merge revokes it. `restore` did not report that.

**Fix.** `restore` and `recover` name each such site, and the command that gives it a token. The revocation stays: an entry's
flag proves that it issued a token, but not that an earlier merge kept that token.

**Test.** `test_restore_names_each_token_that_it_revokes_out_of_doubt` in `tests/unit/admin/backup/test_concurrent_changes.py`.
