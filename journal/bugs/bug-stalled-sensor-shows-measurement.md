# A stalled sensor's measurement was uploaded, exactly

- **Found by** a review of the design for constant columns.
- **Symptom:** the unlabelled mean equalled the held measurement in 31 of 32 columns, also at a site whose samples showed that those columns are live. If the RSSI drifted, most simulated sites published the measurement in their prototypes too.
- **Cause:** the mean counted distinct rows, not measurements. The test for settings took a drift between runs of labels for an effect of the count.
- **Fix:** the mean omits long holds, and a column that a smooth drift fits clearly better separates no classes. See [held-measurements](../held-measurements.md#drift-and-the-unlabelled-mean).
- **Still open:** a live column that follows the count, or that drifts while each count is labelled only once (`stall_looks_like_settings`). Only the samples can show a hold with a changing gain.
- **Test:** `test_stalled_sensor_has_no_unlabelled_mean` and the tests after it in `tests/unit/site/samples/test_holds.py`.
