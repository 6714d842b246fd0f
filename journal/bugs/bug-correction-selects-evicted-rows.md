# A correction of hours whose samples were evicted was not learned

**Found by** an independent test of the last fixes, with five days of door counts and a correction of three hours.

**Cause.** Evicted samples [count toward the limit of their hour](bug-repeated-import-changes-samples.md), and did so
under the new label too. They cannot be added again, so they used up the limit and gave no sample.

**Fix.** An evicted sample whose label the import changes is no candidate. Other rows of that hour are selected.

**Test.** `test_correction_of_evicted_samples_is_learned` in `tests/unit/site/state/test_label_import.py`.
