# The largest float32 stopped all uploads

- **Found by** an independent test of unusual sensor values.
- **Symptom:** after a sensor printed 3.4028234e38 for "no value" in one class, every upload of the site failed.
- **Cause:** the mask rounded the mean up to 2**128, which an upload cannot hold.
- **Fix:** `compute_prototypes` clips each prototype to the range of float32.
- **Test:** `test_largest_float_does_not_stop_uploads` in `tests/unit/site/samples/test_holds.py`.
