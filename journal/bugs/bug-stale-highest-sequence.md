# Answers to uploads used the state from before a read of the log

**Found by** an independent test of the commit log. One node acknowledged sequence 2, and another then
answered a resend of sequence 1 with highest sequence 1. A load test also saw a lagging node answer 429
`too_many_spaces` after a space had been freed.

**Cause.** `Ingest` read the log before both answers, but used the receipts and the outcome that it had
taken before the read.

**Fix.** It takes the receipts, and classifies the upload, again after the read. There is no further
read, so there is no cost.

**Test.** `tests/unit/ingest/test_lagging_node.py`.
