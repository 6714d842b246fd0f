# `sites delete` denied uploads that the nodes still held

**Found by** an independent test of the operator's tools. The command said that the nodes retain none of the
site's uploads, and a later backup had one.

**Cause.** The forecast ignored that other sites' unchanged uploads keep an expired segment. It also took a
site that was deleted and enrolled again for one that had never uploaded. The base of a later manifest
keeps receipts in the same way.

**Fix.** It compares with the oldest segment and manifest that are kept. If a deletion may have erased the
site's latest round, it counts from the open round.

**Cost.** After any deletion, a newer site that never uploaded also gets an expiry time.

**Test.** `tests/unit/reporting/test_inventory.py`.
