# An upload contained a held measurement

- **Found by** an independent test of the site's privacy.
- **Symptom:** a sensor printed one measurement of 31 subcarriers in 15 labelled rows, beside a new RSSI. The prototype was that measurement, within 0.005 standard deviations.
- **Cause:** rows counted as distinct if any value differed. The mask follows each feature's spread in its block, which was 0.
- **Fix:** a class needs three measurements, a hold is published in one block, and held values are rounded by their usual spread. See [held-measurements](../held-measurements.md).
- **Test:** `tests/unit/site/samples/test_holds.py`.
