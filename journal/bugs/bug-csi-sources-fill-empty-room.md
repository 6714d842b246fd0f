# Unnamed CSI sources filled an empty room

- **Found by:** an independent test of raw CSI input.
- **Showed as:** Counts above 0 in an empty room, with narrow frames on a wide Nexmon channel, two Intel transmitters, two Nexmon receivers, a C6's frame formats, a switched antenna or many damaged packets.
- **Cause:** Packets were compared whenever their header fields were equal, and only single outliers were dropped.
- **Fix:** More fields in the layouts, and [clustering by continuity](../csi-sources.md). A window without a usable source has the status `mixed_sources`.
- **Test:** `tests/unit/site/csi/test_sources.py`.
