# After an upgrade, correcting one label file removed another file's labels

**Found by** an independent comparison with 0.3.0. That version imported a door counter's file, a staff
file that corrected part of it, and the counter's next export. After the upgrade, `--replace` of the
counter's file removed all 285 samples of the staff file.

**Cause.** Version 0.3.0 ordered its sources by their latest imports. [The conversion](../label-ledger.md#upgrade)
gave each sample to the last source that covered it, even if that source's import of this time was older.

**Fix.** The order counts only within the span of a source's latest import. Elsewhere the label goes to
every source that may have given it, and stays until all have taken it back, as in 0.3.0. The first import
converts all samples, because later ones replace those spans.

**Test.** `test_label_from_0_3_0_stays_while_a_source_may_have_given_it` in
`tests/unit/site/state/test_label_import.py`.
