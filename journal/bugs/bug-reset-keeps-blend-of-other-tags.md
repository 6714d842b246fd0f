# After `reset --keep-labels`, a site counted with the blend of its former room type

**Found by** a review of the recent fixes to the site. It lasted until the first new blend.

**Cause.** New tags were compared with those of the last upload, which the reset removes.

**Fix.** Without an upload, the model's digest of the tags decides. Any changed tag then drops the blend.

**Test.** `test_reset_that_keeps_labels_keeps_no_blend_of_other_tags` in `tests/unit/site/test_foreign_blends.py`.
