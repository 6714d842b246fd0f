# After an upgrade, evicted narrow rows were learned again

**Found by** an independent test of the last fixes. A site read a recording again that 0.3.0 had learned,
and 634 old samples evicted 633 others.

**Cause.** The digests of 0.3.0 have no time, and only wide rows were looked up without one.

**Fix.** A narrow row matches an evicted digest without a time if it is no later than a retained sample with
such a digest, or than every retained sample. No sample is added now. A match at any time would
[drop new rows](bug-upgrade-merges-new-rows.md).

**Cost.** A new label for an equal row from before the upgrade is ignored, as it was in 0.3.0.

**Test.** `test_evicted_rows_from_an_earlier_version_are_not_learned_again` in
`tests/unit/site/samples/test_sample_identity.py`.

The same test of the fixes found that state of the commit b0d1df8 forgets its evicted narrow rows (631 of
1,000), whose digests have 44 time bits instead of 40. No release wrote those, so they are not converted.
