# A blend that predicts the samples counted as evidence of a fuller room

**Found by** an independent test of the trust in a blend. After strong drift, sharing harmed a third of the generated `motion` sites, against 9% in 0.4.0.

**Cause.** The margin above the site's labels fell with the blend's Bayes factor on the samples. That says that the blend was right on the day of the
labels. It says nothing about drift, or about whether the room gets fuller. So rows that had drifted upward were counted as more people.

**Fix.** [The fifth rule](../blend-trust.md#the-fifth-rule) takes that evidence only from the unlabelled rows, and widens the margin with the shift that
the adaptation gives the blend's counts. On new rooms, the harmed share fell from 49% to 14%, where the rule of 0.4.0 has 12%.

**Still open.** Drift also raises the blend's counts within the labels. That has the expected failure `fitting_blend_harms_drifted_site`.

**Test.** `test_blend_that_predicts_the_samples_is_no_evidence_of_a_fuller_room`.
