# `--replace` kept wrong labels over another file's rows

**Found by** an independent test of the agent. A file with the wrong date was corrected with
`--replace`. All 30 samples of the wrong day kept its label.

**Cause.** A source stored its periods without labels, and a row was withdrawn only if no source
covered it.

**Fix.** With [the ledger](../label-ledger.md), such a row returns to the other source's label.

**Tests.** `test_labels_follow_the_reference_model` in `tests/unit/site/state/test_label_import.py`.
