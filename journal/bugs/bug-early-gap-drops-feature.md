# Three invalid cells on a pipe removed a feature

**Found by** an independent test of the recent fixes to the site. With `ERR` in rows 2 to 4, a new site
saved 7 of its 8 features.

**Cause.** Three text cells undid [a provisional feature](bug-first-piped-row-decides-features.md).

**Fix.** That takes 32, and three consecutive numbers before then keep it. A longer fault at a new
site's start cannot be told from a text column. Making the first row final again was rejected, because a
wrong choice then stops all counting.

**Test.** `test_errors_after_the_first_row_of_a_pipe_remove_no_feature` in
`tests/unit/site/agent/test_features.py`.
