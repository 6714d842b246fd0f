# An upgrade removed a site without feature names from its cohort

**Found by** an independent test of the recent fixes to the site. A program that followed the docs
of 0.3.0 lost its blend and its peers.

**Cause.** [Sites without names get their own space](bug-column-order-without-names.md), and that
rule also moved those that already shared with named ones.

**Fix.** A state that has uploaded to a space without defining columns stays there, unless its blend
fits a shuffled order clearly better. That check missed no right order in the tests, but it cannot
find every wrong one, which then mixes as it did in 0.3.0. A new state directory still needs names
to join named sites.

**Tests.** `test_site_that_shared_without_names_stays_unless_a_blend_contradicts_it` in
`tests/unit/site/test_foreign_blends.py`.
