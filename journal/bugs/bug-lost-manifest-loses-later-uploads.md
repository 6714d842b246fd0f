# A lost manifest cost later rounds their uploads

**Found by** an independent test of storage. Round 2 repeated round 1's uploads, and round 1's manifest
was damaged everywhere. After each disk had been replaced in turn, no node had a payload.

**Cause.** Repair took a segment's records from its own round's manifest, and skipped the segment if
that was lost.

**Fix.** Without that manifest, the receipts of the later rounds name the payloads to keep.

**Test.** `test_a_rejoin_copies_a_referenced_payload_whose_manifest_is_lost` in
`tests/unit/ingest/test_uploads.py`.
