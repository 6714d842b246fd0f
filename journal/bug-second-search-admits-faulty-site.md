# The second search admitted a faulty site

**Found by** an independent test of [algorithm version 4](algorithm-version-4.md), before its release. One of
two labelled buses uploaded hundredths of a decibel. Twenty buses with only class 0 got errors of up to 4,100 dB.

**First cause.** Six sites with equal tags are a cohort whatever their curves are. That count included the
sites that the [second search](bug-empty-room-labels-hide-labelled-peers.md) omits, so the distance between the
two holders set the limit. Now only holders of an occupied class count.

**Second cause.** The screening compares the curves of the site and its selected peers. A site with one class
and one selected peer checked nothing, and got a wrong class of 9,999. In the second search, it now needs
`min_cold_start_peers` contributors.

**Effect.** Among 21,299 healthy sites of 500 random fleets, the error of 35 fell by over 5, and none rose by
that much. Fifty lost classes whose error was below 5.

**Open.** Of 1,008 small cohorts, six in seven with a faulty holder, 19 still give an error of 100 or more;
version 3 has none. In those, the healthy holders share no class, or the site has only one class, which no
healthy site holds. Refusing every second blend with a suspect holder, in place of the second fix, left 15.
It was not kept, since one faulty site could then take the occupied classes from a cohort of any size.

**Tests.** `test_empty_rooms_do_not_confirm_a_holder_with_wrong_units` and
`test_wrong_class_of_the_nearest_holder_does_not_reach_empty_rooms`.
`test_holder_with_wrong_units_is_removed_beside_holders_without_a_common_class` is expected to fail.
