# With `trains_locally`, an unlabelled site's error grew with every round

**Found by** an independent test of the SDK. In identical rooms, the MAE rose from 0.0 to 3.2 within 11
rounds. An audit had also found that such uploads depend on single samples, and keep the influence of
a withdrawn peer.

**Cause.** Labelled sites changed their encoders under one space name, so embeddings of a space no longer
meant the same. A site without labels cannot follow, and weights may not leave a site.

**Fix.** Local training is removed; it had always counted worse ([site-model-designs](../site-model-designs.md)).
Training a private copy for counting alone could gain nothing, because the discriminant is linear too.
The argument is still accepted and keeps its space, so a cohort stays together during the upgrade.
State of 0.3.0 returns to its initial weights, and drops the blends and the mean in trained coordinates.
That of 0.1.0 and 0.2.0 lacks those weights, and gets them when the site is started with its encoder.

**Tests.** `test_error_of_an_unlabelled_site_does_not_grow_while_its_peers_train`,
`test_uploads_of_a_training_site_depend_only_on_the_means_of_its_blocks` and
`tests/compatibility/test_released_trained_encoders.py`.
