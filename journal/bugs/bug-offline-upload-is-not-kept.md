# An upload that timed out offline was not in the outbox

**Found by** an independent test of the SDK. `flush_outbox` then sent nothing.

**Cause.** The outbox held only an upload with a round and a sequence, and an offline client knows no open round.

**Fix.** After a timeout, the outbox keeps the upload without a key, until a newer one replaces it. `flush_outbox` sends it to the open round.
A successful upload costs no further write.

**Test.** `test_an_offline_upload_stays_in_the_outbox`.
