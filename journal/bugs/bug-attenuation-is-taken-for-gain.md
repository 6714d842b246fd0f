# People who lowered every feature were taken for a change of gain

**Found by** an independent test of the SDK. With four RSSI features that each fall by 1 dB a person,
a site with 1,800 labels had an MAE of 0.92, and the nearest class mean 0.06.

**Cause.** The metric always allowed for a gain error of 6%. Where that is the direction of the count,
it removed nearly all of the signal.

**Fix.** `_limit_errors` shrinks the assumed error until it hides at most half of the squared distance
between the labelled counts. The measured change of gain had a like fault: any offset has a part in
that direction. It is now weighted by its cosine, which took unlabelled, crowded `motion` rooms from
3.46 to 2.97.

**Tried.** Without any assumed gain, `multipath` with `gain_change` rose from 0.92 to 1.54. The limit
moves no group's MAE by more than 0.01.

**Test.** `test_people_who_change_every_feature_like_a_gain_are_counted`.
