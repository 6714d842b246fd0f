# The history checker accepted a 410 for a blend that expired only later

**Found by** an independent review of the change that lets a simulated plain site continue after a 410. It was found by reading; no node gave such an answer.

**Cause.** The checker asked only whether the round had expired by the end of the history. In the fault tests with a short retention, nearly every round has. A plain site's endless polling had been the only thing that failed such a test on a lasting, early 410.

**Fix.** A 410 is also wrong if a later request finds an open round that is still within the blend's retention.

**Test.** `test_an_expiry_is_judged_at_the_time_of_its_answer`.
