# A blend got little weight where it fitted

**Found by** an independent comparison of 0.3.1 and 0.4.0 on generated fleets of thousands of sites.

**How it showed.** The gain from sharing fell from 18% to 25% of the error to 7% to 9%.

**Cause.** A move was shortened by about one person, whatever the site's samples said about the blend. Like peers mostly correct a count by less.

**Fix.** A blend that predicts the site's samples gets nearly the full weight ([the third rule](../blend-trust.md#the-third-rule)).

**Test.** `test_blend_that_fits_the_samples_gains_nearly_as_much_as_its_curve_alone` in `tests/unit/site/model/test_blend_trust.py`. 0.4.0 keeps 23% of that gain.
