# Overlapping calls lost a queued upload, or sent it after a newer one

**Found by** an independent review of the outbox. The first case showed against a real node, and the second in the code.

| Case | Cause | Fix |
|---|---|---|
| One call of `send_upload` outlasted an outage, and a later one timed out. `flush_outbox` then sent nothing | Every upload cleared the queued one | A call clears only the upload that was queued when it began |
| `flush_outbox` beside a newer `send_upload` made the older upload the contribution | It read the queued upload before it had the lock | It reads it under the lock |

**Tests.** `test_an_earlier_call_keeps_a_newer_queued_upload` and
`test_flush_does_not_send_a_queued_upload_after_a_newer_one`.
The earlier `test_an_offline_upload_stays_in_the_outbox` passed without any queue, because its client knew the open round.
It now uses a new client.
