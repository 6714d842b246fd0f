# The latency histogram left out polls that arrived after the close

**Found by** an independent test of the metrics. A site polled just after the close, waited 2 s, and was
not counted.

**Cause.** Only polls that arrived in the open round were measured, so that a site that asks late would
not look like a late blend.

**Fix.** A poll is also measured if the node is still computing the newest round when it arrives.
Measuring every held poll was rejected: a site that returns after five minutes is held while its blend
is fetched from another node, and would raise `ProtoblendBlendsLate`. For the same reason, a node does
not measure a round that closed before it started. `protoblend_blends_pending_seconds` covers that
round.

**Test.** `tests/unit/delivery/test_latency_metric.py`.
