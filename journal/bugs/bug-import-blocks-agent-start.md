# A site could not start during an import of labels

**Found by** an independent test of the clients. While `site label` imported a week of labels, a
start failed with "in use by another site".

**Cause.** The command takes the same lock as a site if none runs.

**Fix.** It also holds a lock on the directory itself, for which a starting site waits up to 60 s. A
second site is still refused at once.

**Tests.** `test_site_waits_for_an_import_that_holds_the_directory` in
`tests/unit/site/state/test_label_import.py`.
