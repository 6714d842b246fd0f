# Labels of empty rooms hid a type's fully labelled peers

**Found by** an independent test of blends. Beside three fully labelled buses, 30 held only class 0. Up to
14 of 40 blends had no occupied class, and an unlabelled bus counted 0 for everything (MAE 5.00).

**Cause.** The sites with only class 0 were the nearest, and set the fleet scale and the cutoff.

**Fix,** in [algorithm version 4](../algorithm-version-4.md). A site whose blend has no occupied class searches
again without them. If that fails, a site without occupied labels takes the blend of its tags, fitted to its
class 0. The MAE is 0.01. With 3,997 such sites and three holders, blends without an occupied class fell
from 3,276 to 3, and CPU time rose from 0.19-0.38 s to 0.71-1.04 s.

Removing those sites from all searches was not built: they can be a site's only source of class 0.
Wrong guess: that it suffices to filter the tags' peers. The small fleet scale then gave one peer nearly
all the weight, which is too few contributors, so that blend now has a scale of its own.

**Later.** [The search](bug-second-search-admits-other-type.md) and [the fallback](bug-empty-room-label-gets-unlike-blend.md)
now need the site's room type and hardware. Those sites still [set the fleet scale](bug-empty-rooms-shrink-distance-limit.md).
A scale from the few other sites alone would [admit unlike peers](bug-local-scale-admits-unlike-peer.md).

**Tests.** `tests/unit/aggregation/test_empty_room_peers.py`.
