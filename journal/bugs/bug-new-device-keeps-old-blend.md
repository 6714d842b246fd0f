# A new state directory counted with the previous room's blend

**Found by** an independent test of the SDK. A site id moved from a bus to a hotel room, with a new
directory and new tags. It counted 8 in the empty room, also after three empty blends of its own.

**Cause.** The first request fetched the blend of the old device's upload, which then counted as
valid under any tags.

**Fix.** A site uses only blends from the round of its own first upload on. That round counts once
the upload has a receipt, because a refused upload leaves the old device's in the round. A device
that has lost its state therefore has no count until its first round closes.

**Tests.** `test_new_state_directory_does_not_keep_the_blend_of_the_previous_room` and
`test_upload_that_misses_its_round_admits_no_blend_of_the_previous_room` in
`tests/unit/site/test_foreign_blends.py`.
