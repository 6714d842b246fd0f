# A quiet sensor of many integers shared nothing

- **Found by** a review of the checks for held measurements, which compared 64 synthetic sensors with 0.4.0.
- **Symptom:** with 52 integer features and noise of a quarter step, a site published none of its 360 samples, and logged nothing. Version 0.4.0 published 327. With 16 features it published 19 of 337.
- **Cause:** two such rows share about 90% of their values, so each class counted as one measurement.
- **Fix:** blocks near the class's median are no hold if a third of the features leave the median and return. Both sensors publish as many samples as in 0.4.0. The first version took any change beyond the tolerance, and so published a hold with jitter of 0.005 deviations. A site whose classes are all withheld now logs a warning.
- **Test:** `test_quiet_integers_that_seldom_change_are_published` and the four tests after it in `tests/unit/site/samples/test_holds.py`.
