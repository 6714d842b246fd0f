# Expired receipts stayed on disk beyond the documented 36 rounds

**Found by** an independent test of storage. With both retentions at 100 rounds and a site that repeated
its upload, a manifest stayed for 90 rounds after its receipts had expired. The default retentions were
not affected.

**Cause.** An unchanged upload refers to a segment up to 144 rounds old, whose manifest stays with it,
because repair and backup list the segment's records from it.

**Fix.** A node makes no reference that would keep a manifest beyond the base of the oldest retained
one, and stores the payload again instead. With equal retentions, every site's payload is then stored
once in 36 rounds, in the same round.

References from before an upgrade, or before a change of the retentions, still kept their manifests. From
feature level 4 on, whose state no released backup command reads, those are deleted too. Repair and backup
then list such a segment's records from the later receipts, as for a lost manifest. That costs one pass over
up to 144 manifests, whose result a node keeps. If one of those is lost too, the other ones still list what
they need. `tests/unit/control/archive/test_shortened_retention.py` covers this.

**Test.** `test_references_keep_no_manifest_beyond_the_base_of_the_oldest_receipts` in
`tests/unit/ingest/test_uploads.py`.
