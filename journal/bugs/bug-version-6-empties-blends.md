# Algorithm version 6 emptied useful blends if each site had its own hardware

**Found by** an independent test of [that version](../algorithm-version-6.md), before its release. With four recorded links of one room and
four `hardware` tags, 18 of 24 blends were empty, and the mean error on a nearly full day rose from 3.57 to 4.40.

**Cause.** A site that is alone in its cohort took no unlike curve from another cohort, and real links of one room mostly have unlike curves.

**Fix.** A peer that holds a class that the site lacks stays, as in version 5. So in such a fleet, a partly labelled site still learns from other hardware.

**Test.** `test_sole_site_of_a_cohort_still_gets_the_classes_that_it_lacks`.
