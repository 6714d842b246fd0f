# The fallback by tags gave buses the blend of distant hotels

**Found by** an independent test of [algorithm version 4](../algorithm-version-4.md), before its release.
All sites had one hardware tag and no room type. Eight buses with only class 0 got three hotels' classes.

**Cause.** The [fallback](bug-empty-room-labels-hide-labelled-peers.md) accepted any match that serves a
tags-only upload, although the site's own rows had shown those peers to be far.

**Fix.** It needs a room type, and equal hardware if the site names one. Likewise, a tags-only upload
prefers the minority with occupied classes only within a room type.

**Tests.** `test_holder_past_the_cutoff_needs_the_room_type_and_hardware` and the one after it.
