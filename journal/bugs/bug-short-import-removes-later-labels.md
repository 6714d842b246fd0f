# A short import removed the labels after it

**Found by** an independent test of the agent. An import of 10 minutes removed the 105 samples that
its path had given for the next seven hours.

**Cause.** An import replaced the rest of the previous import that it overlapped, so that deleting a
file's last line took effect.

**Fix.** It replaces only the time that it covers, as documented. A deleted first or last line needs
`--replace`.

**Tests.** `test_labels_follow_the_reference_model` in `tests/unit/site/state/test_label_import.py`.
