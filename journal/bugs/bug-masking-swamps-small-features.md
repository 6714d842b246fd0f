# A blend's noise swamped features in small units

**Found by** an independent test of sites. With two labelled sites and seven features whose units span
six orders of magnitude, sites without labels had a mean error of 4.07 people, and several counted 0 all
day. With the same rows in like units, it was 0.48. 0.4.0 had 3.77.

**Cause.** The masking noise was even in the coordinates of the distance, which divide a feature by
`sqrt(v + median(v))`. The median keeps a nearly constant feature from deciding the distance. But it gave
a small feature the median feature's noise, up to 820 times its own.

**Fix.** In algorithm version 6, the median adds at most four times a feature's own `v` to its noise. The
error is then 0.50, as without any masking. A feature in which the nearest sites agree exactly keeps only
the least noise, of 2^-16 of its value, unless they agree in all features.

A cap by the holder's own range over its classes needs no fleet statistic. I did not try it, because it
would lower the noise of every holder of two classes.

**Test.** `test_noise_of_each_feature_follows_its_own_unit` in
`tests/unit/aggregation/peer/test_privacy.py`.
