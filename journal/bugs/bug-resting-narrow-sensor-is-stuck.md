# A healthy narrow sensor was `stuck` in every empty room

**Found by** an independent test of a site. Two motion scores were exactly 0 in an empty room, and the input had no times. 194 of 200 empty rows had no count.

**Cause.** [A narrow sensor's repeats are faults](bug-narrow-stuck-sensor-is-ok.md) if its samples are distinct. Equal rows without times are one sample, so they
always were. The check for loops made the same mistake.

**Fix.** A row is no fault if each feature has the lowest or the highest value of the samples. Such a row can be `ok` only with the count 0. A sensor that
dies with exactly the row of its labelled empty room cannot be told from that room.

**Test.** `test_narrow_sensor_may_rest_at_the_limit_of_its_samples`.
