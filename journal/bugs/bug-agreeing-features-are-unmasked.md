# A blend returned some columns of a sole holder almost exactly

- **Found by:** an independent review of the masking in each feature's own units. No release had it.
- **Showed as:** Seven of eight features were motion scores, which are 0 in an empty room. A site that had labelled only that room got its peer's other classes with noise of 0.00002 in those columns. Release 0.4.0 added 0.046.
- **Cause:** A feature's noise followed its difference between nearest sites, which is measured only in their shared classes.
- **Fix:** A feature also gets noise in proportion to its step to the holder's nearest adjacent class, up to the noise of algorithm version 5. The same case then had 0.041. This changes the bytes of the unreleased version 6.
- **Rejected:** The median feature's noise wherever the difference is 0. A difference of 0.000001 would leak as much.
- **Test:** `test_features_that_agree_in_the_shared_class_are_masked_in_other_classes`.
