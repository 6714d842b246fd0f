# The second search admitted a faulty site

**Found by** an independent test of [algorithm version 4](../algorithm-version-4.md), before its release. One of
two labelled buses uploaded hundredths of a decibel. Twenty buses with only class 0 got errors of up to 4,100 dB.

**First cause.** Six sites with equal tags are a cohort whatever their curves are. That count included the
sites that the [second search](bug-empty-room-labels-hide-labelled-peers.md) omits, so the distance between the
two holders set the limit. Now only holders of an occupied class count.

**Second cause.** The screening compares the curves of the site and its selected peers. A site with one class
and one selected peer checked nothing, and got a wrong class of 9,999. In the second search, it now needs
`min_cold_start_peers` contributors.

**Effect.** Among 21,299 healthy sites of 500 random fleets, the error of 35 fell by over 5, and none rose by
that much. Fifty lost classes whose error was below 5.

**Third cause.** The fallback to the holders' median kept a holder with wrong units if the healthy holders
shared no class, because the screening's limit grows with the distance between them. The third fix omitted holders that
are over five times as steep as their lower median, and those of one class, which have no slope.

**Fourth cause.** A site with one class took its distance limit from a sole neighbour, whose curve it could not
check. The fourth fix required two classes in common with such a neighbour.

The first two columns count 1,008 small cohorts, six in seven with a faulty holder. The others count the healthy
sites of 1,200 random fleets that were not used to develop these fixes.

| Fix | Error of 100 or more | Several classes, error below 5 | Error fell by over 5 | Rose by over 5 | Lost classes with an error below 5 |
|---|---|---|---|---|---|
| First and second only | 19 | 503 | | | |
| Third | 12 | 481 | 81 | 13 | 129, of which 17 have fewer than in version 3 |
| Fourth | 7 | 462 | 7 | 1 | 65, of which 2 have fewer than in version 3 |
| **Third and fourth** | 0 | 440 | | | |

The errors that fell were up to 5,900, and those that rose reached 16.

**Undone.** An independent test showed that both fixes harm fleets without any faulty site. With a strongly
saturating signal, blends shrank from 21 classes to 2. An untyped hotel room got the buses' blend, with an error
of 17.7 instead of 1.2. Two flat faulty holders also removed the healthy ones. The old bug needs a faulty site
in a very small cohort, so the third and fourth causes are open again.

**Tried.** Refusing every second blend with a suspect holder, in place of the second fix, left 15 of the 19.
It was not kept, since one faulty site could then take the occupied classes from a cohort of any size.
Omitting steep holders from the second search's cohort sizes too fixed no further cohort, and left 401 with
several classes. In two of 600 random fleets, 18 more sites got an error of about 1,000. One more check in the
fallback removed that, but both rules together were not worth the lost classes.

**Later.** The range of a cohort in [algorithm version 5](../algorithm-version-5.md) removed the third and fourth causes.

**Tests.** `test_empty_rooms_do_not_confirm_a_holder_with_wrong_units`,
`test_wrong_class_of_the_nearest_holder_does_not_reach_empty_rooms`,
`test_holder_with_wrong_units_is_removed_beside_holders_without_a_common_class`,
`test_wrong_holder_of_one_class_does_not_reach_empty_rooms` and
`test_site_with_one_class_gets_no_wrong_class_of_a_distant_sole_holder`.
