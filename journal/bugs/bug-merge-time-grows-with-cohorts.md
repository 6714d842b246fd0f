# A merge took time proportional to sites times cohorts

**Found by** an independent test of [the merge's flags](bug-merge-ignores-later-rotation.md). With 60,000 sites and up to 5,820
cohorts, `restore` took 35.5 s instead of 3.0 s.

**Cause.** The merge searched the list of cohorts for each changed site.

**Fix.** A dictionary holds the indexes.

**Test.** `test_a_merge_does_not_search_the_cohorts_for_each_site` in `tests/unit/admin/backup/test_random_merges.py`.
