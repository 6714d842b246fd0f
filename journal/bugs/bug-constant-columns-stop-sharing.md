# A sensor with mostly constant columns shared nothing

- **Found by** a review of the checks for held measurements. Version 0.4.0 shared these prototypes.
- **Symptom:** a sensor with 8 settings beside 2 live columns published no prototype. Its unlabelled mean still had the exact constants, so it also showed the measurement of a sensor that had always been stalled.
- **Cause:** the rows of the two sensors are equal, and the site withheld every class of either.
- **Fix:** columns that are constant in the whole site, while another separates the classes, are settings, and the checks judge the other columns. A first fix rounded them, and [emptied blends](bug-changed-setting-empties-blend.md). See [held-measurements](../held-measurements.md#constant-columns).
- **Still open:** a stalled sensor shows its measurement if a live column follows the count, as in 0.4.0 (`stall_looks_like_settings`).
- **Test:** `test_sensor_with_mostly_constant_columns_shares` and the tests after it in `tests/unit/site/samples/test_holds.py`. They replace an expected failure with one class, whose rows other tests require to be withheld.
