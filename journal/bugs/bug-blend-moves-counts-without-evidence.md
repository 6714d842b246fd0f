# A blend moved counts without evidence that it fits

**Found by** an independent test of sharing, on the Wi-CaL days pooled and shuffled.

**How it showed.** Sharing harmed 20% of the sites with 10 labels and no drift.

**Cause.** The free move of `estimate_trust` depended on the site's own drift and autocorrelation. Neither says whether the peers resemble the site.

**Fix.** The free move and the threshold are gone. The weight follows [how well the blend predicts the site's samples](../blend-trust.md#the-third-rule). The same test now harms under 5% of the sites.

**Test.** `test_small_disagreement_keeps_the_own_count` in `tests/unit/site/model/test_blend_trust.py`. The case itself needs the recordings.
