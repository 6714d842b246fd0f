# A round that expired unsealed stopped all manifests and checkpoints

**Found by** an independent test of retention.

**Symptom.** With a retention of 2 and a few quick closes, no later round got a manifest, and the log
was never compacted again.

**Cause.** An expired round stays in the state while later uploads refer to its payloads. The
checkpointer asked for its manifest as a client does, and was refused. That error skipped all later
rounds, which then expired unsealed in turn.

**Fix.** The checkpointer reads any stored round. A round that still fails no longer holds up the
other rounds or the checkpoint. Only a missing quorum ends the pass, because every write would fail.

**Cost.** None.

**Tests.** `test_a_round_whose_receipts_expire_before_its_seal_is_still_sealed` and
`test_a_round_that_cannot_be_sealed_holds_up_no_other_work`.
