# One steep step removed all of a sole holder's classes

**Found** while fixing [rejected holders](bug-screening-rejects-healthy-holders.md). Shops with the counts 10
to 14 got none of the other 16 classes of a healthy shop whose first person causes 97% of the signal.

**Cause.** The screening judged the holder's whole curve for each of its rows.

**Fix.** A row stays if no steep step lies between it and a class that the site holds. Its error then has the
same bound as that of any other sole holder. The shops get 15 of the 16 classes. The holder's distant classes
do not set such a row's masking noise.

**Open.** Class 0 is still removed, and a site without labels still loses every row. A prototype accepted a
step that is parallel to the rest of the curve. With a cosine of 0.99, it kept 188 of 200 healthy curves. But
it also accepted a dead sensor's 0 dB as class 0 in 200 of 200, where people attenuate all features within 10%
of each other. A wrong class is worse than a missing one: without the screening, as in version 3, one faulty
sole holder gave healthy sites errors in the thousands, where true values were below 10.

**Test.** `test_wrong_class_of_a_sole_holder_leaves_the_classes_before_it`.
