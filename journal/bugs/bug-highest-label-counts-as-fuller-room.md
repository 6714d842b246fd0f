# Rows at the highest label counted as evidence of a fuller room

**Found by** an independent test of sharing, with Wi-CaL links that had labelled up to 1 or 2 people and stayed there.

**How it showed.** Sharing raised the mean error from 0.18 to 0.40, harmed 39% of the sites, and 14% by over 0.5.

**Cause.** Every row at the highest label added to the share that gave the counts above it their weight.

**Fix.** Only rows that the unadapted curve puts beyond the label count, beside those that the blend puts there ([the third rule](../blend-trust.md#the-third-rule)). The error is now 0.24, with 13% harmed and 4% by over 0.5. The gain in a room that is really full fell from 29% to 19% in that test.

The [fourth rule](../blend-trust.md#the-fourth-rule) no longer counts the rows that the blend puts there. Its error is 0.27 and its gain 23%.

**Still open.** On some days, one person moves the signal as far as several did on the labelled day. The best of about 50 signals told the two cases apart with an area under the ROC curve of 0.86, and seven together with 0.90.

**Tests.** `test_rows_at_the_highest_label_do_not_show_a_fuller_room_whatever_the_blend_counts` in `tests/unit/site/model/test_blend_trust.py`, and the expected failure `drift_looks_like_fuller_room`.
