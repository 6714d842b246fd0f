# Expired receipts stayed on disk beyond the documented 36 rounds

**Found by** an independent test of storage. With both retentions at 100 rounds and a site that repeated
its upload, a manifest stayed for 90 rounds after its receipts had expired. The default retentions were
not affected.

**Cause.** An unchanged upload refers to a segment up to 144 rounds old, whose manifest stays with it,
because repair and backup list the segment's records from it.

**Fix.** A node makes no reference that would keep a manifest beyond the base of the oldest retained
one, and stores the payload again instead. With equal retentions, every site's payload is then stored
once in 36 rounds, in the same round. Deleting those manifests early was rejected, because released
backup commands would report their rounds as lost. References from before an upgrade, or before a change
of the retentions, last until their uploads expire.

**Test.** `test_references_keep_no_manifest_beyond_the_base_of_the_oldest_receipts` in
`tests/unit/node/state/ingest/test_uploads.py`.
