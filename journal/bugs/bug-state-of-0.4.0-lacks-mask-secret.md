# A site's state of 0.4.0 did not open

**Found by** a review of the formats, and by an independent test of the agent, before the change was released.

**Cause.** [The mask's secret](../keyed-masking.md) was added to the model's header without a default.

**Fix.** Such a model gets a new secret. Its blocks are then published under a second mask, which shows as much as one deleted state directory.

**Test.** The 0.4.0 cases of `tests/compatibility/`.
