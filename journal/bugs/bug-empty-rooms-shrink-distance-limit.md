# Sites with only class 0 took a partly labelled site's peers

**Found** while fixing [hidden peers](bug-empty-room-labels-hide-labelled-peers.md). Beside 30 such sites, a
bus with the classes 0 to 2 and an unusual gain got only class 0. Version 3 does the same.

**Cause.** Those sites set the fleet scale, and the fallback by tags did not serve sites with occupied labels.

**Fix.** It serves them too, from the peers of their room type and hardware whose curves are similar to theirs.

**Later.** Two such buses gave each other an occupied class, so neither searched again. They do in
[algorithm version 5](../algorithm-version-5.md).

**Tests.** `test_site_with_occupied_labels_and_another_gain_keeps_its_peers`, and those before and after it.
