# People who paused were split into CSI sources, and counted as 0

- **Found by:** an independent test of raw CSI input. No release has this bug.
- **Showed as:** With 25 packets a second and a quiet receiver, people who walked for 3 s of every 8 s were counted as 0 in 16 of 108 rows.
- **Cause:** A cluster continued a source only if both sides of the gap had a similar speed. So each stop and each start began a new source, and the window used the still one, which had the most packets.
- **Fix:** [The moving side alone decides](../csi-sources.md#people-who-pause), if its packets differ as by motion and not as by damage.
- **Test:** `tests/unit/site/csi/test_pauses.py`.
