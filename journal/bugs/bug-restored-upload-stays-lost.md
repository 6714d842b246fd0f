# After a resend had restored a lost upload, blends answered 410 for up to 30 s

**Found by** an independent test of the fixes for damaged disks. A client skips a round after 410, so the
site that had just restored the round got no blend of it.

**Cause.** A node cached the loss, and loaded the round again only every 30 s.

**Fix.** A 410 now follows a read that began after the request. If only some spaces are lost, that reads one
lost upload of each, and loads the round only if one is back. If all are, waiting requests share a load, with
a pause as long as the load between two. A notice from the node that took the resend was rejected, because
another node can miss it.

**Test.** `test_blends_are_served_as_soon_as_a_resend_restores_the_lost_upload` in
`tests/cluster/test_irreplaceable_data.py`.
