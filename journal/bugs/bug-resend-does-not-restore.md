# A resend did not restore a lost upload

**Found by** an independent test of storage. The only copy of an upload was damaged. Its resends got
200, and the round's blends kept answering 410.

**Cause.** A duplicate was answered from the receipts, and its payload discarded.

**Fix.** A resend whose payload is lost is stored before it is answered, in an open or a closed round.

**Test.** `test_a_resend_restores_a_lost_payload_before_its_answer` in
`tests/unit/ingest/test_uploads.py`.
