# A label could not be corrected back

**Found by** an independent test of the SDK. After the labels 3, 9 and 3 for the same rows, 3 people
were counted as 9.

**Cause.** `add_samples` ignored every pair of row and label that it had ever logged.

**Fix.** `add_samples` and `set_labels` share one path, which changes the sample's label in place.
The latest label holds.

**Tests.** `test_label_that_is_corrected_back_holds_and_is_published` in
`tests/unit/site/samples/test_samples.py`.
