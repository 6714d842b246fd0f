# A long-lost predecessor blocked every restore

**Found by** an independent test of [the refusal of old
divergences](bug-old-divergence-revives-token.md). 20,000 audit entries after the loss of a disk, the
successor could not restore its own backup.

**Cause.** The link recorded the predecessor's progress only if all of its changes had been found. That
fix had accepted this as a cost.

**Fix.** The link also records the revision that was merged, whether or not it was the last. A
predecessor that shows no later one needs no comparison.

**Test.** `test_predecessor_whose_disk_was_lost_needs_no_shared_entry`.
