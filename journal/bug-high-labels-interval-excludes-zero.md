# With only labels from 15 people, an empty room's interval excluded 0

**Found by** an independent test of the fix for extrapolated intervals. With labels 15, 17 and 20, every
empty row had the status `ok` and an interval of about 1 to 15.

**Cause.** A calibrated site dropped the probability below 0 and normalized the rest, so a very wide error
left class 0 under 10%.

**Fix.** For the classes below the lowest count of the labels and the blend, the lower bound assigns that
probability to the count 0. On 344 generated sites, no count, upper bound or status changed, and no lower bound
rose. Sites with class 0 were unchanged. At the others, the share of empty rows whose interval excludes 0 fell
from 16.9% to 9.9%.

**Cost.** Those sites' lower bounds fell by 0.09 people on average.

**Open.** With only the labels 18, 19 and 20, the empty room counts 11 or 12, and the lower bound is 7 to 10.
Probably the noise of three adjacent means distorts the slope, whose error the deviations omit. Not tried:
estimating that error, which would change the intervals of every site without class 0.

**Test.** `test_interval_of_an_empty_room_includes_zero_with_labels_of_a_full_room`. Its case
`adjacent_high_labels_overcount` is expected to fail.
