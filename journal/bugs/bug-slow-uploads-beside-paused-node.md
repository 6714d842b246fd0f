# Slow uploads beside a paused node came from the load generator

**Found by** a run with 600 sites in one process, 5 s rounds and one of three nodes paused. Uploads of the SDK
took up to 55 s, and some timed out.

**Cause.** A second run recorded every attempt. Its three slowest uploads, of 20 to 22 s, missed three rounds each.
The site needed up to 4 s between a response and its next request, where the SDK has no delay, so the
generator's event loop was saturated. The first guess, that the SDK took its uplink for slow, was wrong.

**Result.** With the sites in four processes and a pause of 300 s, the slowest of 7,168 uploads took 2.9 s, and
none failed. Each is one run on a busy machine. Nothing was changed: a round must be longer than a read and
an upload take.
