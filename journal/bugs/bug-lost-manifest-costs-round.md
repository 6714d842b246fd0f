# A manifest that every node has lost costs its round

**Found by** a review of the documented limits. **No fix exists.** The round's receipts and blends answer 410. It takes
damage to the same record on every aggregator.

**It cannot be rebuilt.** Two checkpoints after the seal, neither the log nor a checkpoint has the round's
receipts. A payload names no site and no sequence, and a segment also holds payloads that were never
committed. Take two rounds that differ only in the sequences, or in which of two sites sent which payload.
Once those sites have uploaded again, the remaining files differ only in SHA-256 digests. A guess would give
a wrong receipt or another site's blend.

Writing the keys into the segments would be one more copy on the same disks, with the same limit.

**Test.** `test_a_manifest_that_every_node_has_lost_is_reported_and_not_guessed` in
`tests/unit/control/archive/test_repair.py`.
