# A sole holder's wrong class was passed on

**Found by** a review of the documented limits. Plain clients received a value of 9999 where the true
one was below 10.

**Cause.** The cap compares holders of one class, and there was no other.

**Fix,** in [algorithm version 4](../algorithm-version-4.md). The class is left out if its holder's slope
exceeds about five times the typical step of the site and its peers. Smaller errors still pass, and the
`suspect` list still misses shifted labels: on a straight curve, they equal a site's offset.

**Test.** `test_wrong_class_of_a_sole_holder_is_not_passed_on` in
`tests/unit/aggregation/test_faulty_sites.py`.
