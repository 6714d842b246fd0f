# Sites that wrote each reading three times shared nothing

**Found by** an independent test of the recent fixes to the site. Three sites with 480 labelled rows of
four integers published 0, 0 and 3 samples.

**Cause.** Equal rows filled the blocks, which were then withheld.

**Fix.** [Only the first sample with a row's values enters a
block](bug-equal-rows-reveal-single-samples.md).

**Test.** `test_readings_that_are_written_three_times_are_published_once` in
`tests/unit/site/samples/test_sample_identity.py`.
