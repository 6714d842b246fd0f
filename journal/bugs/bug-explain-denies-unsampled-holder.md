# `explain` denied a holder that the sample left out

**Found by** an independent test of blends. With a sampled reference set, `explain` said that no peer in the
space held a class, although an unsampled site did.

**Cause.** A node reads only the reference set, but the reason spoke of the whole space.

**Fix.** A sample has exactly `reference_count` labelled sites. For a reference set of that size, the reason
names the reference set. That is also true of a fleet that happens to have this size.

**Test.** `test_explanation_does_not_deny_an_unsampled_holder`. As an expected failure it also required the
old words for a class that nobody holds, in the sampled round. A node cannot know that without reading
every upload, so the test now requires them in the unsampled round.
