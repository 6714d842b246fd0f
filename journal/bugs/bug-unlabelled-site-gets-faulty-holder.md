# A site without an occupied label gets a faulty holder's error

**Found by** a comparison of [algorithm version 4](../algorithm-version-4.md) with version 3 on random fleets, five
in seven with a faulty site. In 8 of 600, sites without labels or with only class 0 had an error that was 266
to 1,004 above that of version 3.

**Cause.** Most of those cohorts have one or two holders of occupied classes, beside sites with only class 0.
Version 3 often [gave only class 0](bug-empty-room-labels-hide-labelled-peers.md) there. Version 4 finds the
holders, but two have no robust median, and an offset does not change a slope.

**Fixed** by [algorithm version 5](../algorithm-version-5.md). The undone [checks of slopes and neighbours](bug-second-search-admits-faulty-site.md) left these fleets.
The search stays, because the old bug needed no faulty site: healthy cohorts got no occupied class, so their
sites could not count people.

**Test.** `test_site_without_labels_gets_no_offset_of_one_of_two_holders`. In version 4, an offset of 1,000
gives an error of 122, where version 3 gives only a correct class 0.
