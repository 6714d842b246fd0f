# The labels' sampling noise was taken for a signal

**Found by** an independent test of counting. With 256 features that each person lowered by 1 dB, and 30
labels of each count, the MAE was 0.55 to 0.61 with the status `ok`.

**Cause.** The [check that tells gain from people](bug-gain-change-counts-as-people.md) took the norm of
a fitted step. Its sampling noise grows with the number of features, and alone passed the limit. That
fix thus reopened an earlier bug.

**Fix.** The expected noise and three of its deviations are subtracted, and the limit applies to the
true step's projection on the fitted one. A first version forgot that the noise's scale is itself
estimated, and failed with 512 features and 20 labels. Labelled rows that are correlated in time still
count as independent.

**Test.** `test_sampling_noise_of_the_labels_does_not_tell_gain_from_people`; 11 of its 12 cases failed
before.
