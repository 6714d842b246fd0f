# After an upgrade, new integer rows relabelled old samples

**Found by** an independent test of the recent fixes to the site. Of 400 new rows, 95 were added, and 28
old labels changed.

**Cause.** Every sample of 0.3.0 matched [an equal row within 36
hours](bug-shifted-replay-adds-samples.md), also if its time was complete.

**Fix.** Only a sample whose time is midnight in UTC does, as 0.3.0 stored a date. Equal rows of that
day remain one sample, as they were in 0.3.0.

**Test.** `test_new_rows_change_no_sample_with_a_complete_time_from_an_earlier_version` in
`tests/unit/site/samples/test_sample_identity.py`.
