# After a late mount, a restored or empty disk never got the samples

**Found by** two independent tests of sites and of combined features.

**Cause.** The merge needed an equal site id and a model. A restored state has no id yet, and `site label` saved a state
without a model on an empty disk.

**Fix.** A state without an id, feature names or a model accepts the samples, and a command saves no state without a
model. The merge also repeats the new statements, so that their samples stay correctable.

**Test.** The last two tests in `tests/unit/site/state/test_label_statements.py`, and
`test_command_saves_no_state_without_a_model` in `tests/unit/site/test_labels.py`.
