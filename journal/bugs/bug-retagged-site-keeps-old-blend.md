# A site kept its old room type's blend after its tags were corrected

**Found by** an independent test of the SDK. With one restart before its next blend, a hotel room
went on counting as a bus.

**Cause.** A blend was recorded under the tags of the latest upload, not of the one that it
answered. That also affected a blend that arrived late.

**Fix.** After any change of tags, the site applies only the blends of later uploads. Another
`room_type` or `hardware` drops its blends at the start. Other changes keep them until the next
blend, so that a new `firmware` tag does not stop an offline bus from counting.

**Tests.** `test_corrected_tags_drop_a_deferred_blend_across_a_restart` and
`test_late_blend_of_earlier_tags_is_not_kept_under_the_new_ones` in
`tests/unit/site/test_foreign_blends.py`.
