# The check for stalls took a healthy sensor's counts

- **Found by** a review of that check, before its release.
- **Symptom:** a site with 29 settings and 3 live columns, without labels or tags, published no unlabelled mean and gave no count. Version 0.4.0 counted. The mean of a very quiet integer sensor also lost up to 241 of its 512 rows, all of the empty room.
- **Cause:** only labels could prove that constant columns are settings. Rows in which under a third of the features ever change passed for a stall.
- **Fix:** on a site's first day, a column that rises and falls between runs proves the settings too. A measurement to which the sensor returns is no stall. See [held-measurements](../held-measurements.md#drift-and-the-unlabelled-mean).
- **Still open:** such a sensor has no mean until the count has changed a few times (`settings_look_like_stall`).
- **Test:** `test_sensor_with_settings_needs_no_labels_for_its_unlabelled_mean` and the tests after it in `tests/unit/site/samples/test_holds.py`.
