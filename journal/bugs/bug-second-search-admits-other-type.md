# The second search gave buses blends from hotels

**Found by** an independent test of [algorithm version 4](../algorithm-version-4.md), before its release.
Buses with only class 0 got hotels as their peers, at a distance of 11,000.

**Cause.** The [second search](bug-empty-room-labels-hide-labelled-peers.md) omits a site's whole cohort.
The site then looked isolated or wrongly tagged, and had no curve to check a peer with.

**Fix.** That search uses only peers with the site's room type and hardware. Among 1,200 random fleets,
these sites with only class 0 get occupied classes that version 3 did not give them:

| Peers of the second search | From another type | From other hardware | From the own cohort |
|---|---|---|---|
| Any | 473 | 1,126 | 907 |
| The own type, or any within the fleet's limit | 97 | 554 | 828 |
| **The own type and hardware** | 1 | 346 | 786 |

The last two rows include [the fix of the fallback](bug-empty-room-label-gets-unlike-blend.md). Wrong guess:
that the fleet's limit suffices. Empty rooms of different types are often within it.

**Cost.** A site without a room type gets no second search, as in version 3.

**Open.** In two of those fleets, sites without a room type or an occupied label still get another
type's classes where version 3 gave none. They do not come from the second search. The
[check of a sole neighbour](bug-second-search-admits-faulty-site.md) fixed a third fleet.

**Tried.** Without a room type, a tag matched only the peers that have a row which most of them have. That passed
the failing test, but only moved the errors. In 830 random fleets with only hardware tags, the error of 15 sites
fell by over 5, and that of 10 rose as much. The sites that are over 5 worse than in version 3 went from 4 to 10.

**Test.** `test_holder_past_the_cutoff_needs_the_room_type_and_hardware`.
`test_site_with_only_a_hardware_tag_gets_no_class_of_partly_labelled_other_rooms` passes from
[algorithm version 5](../algorithm-version-5.md) on.
