# A wide sensor got no label requests, and a false reason

**Found by** an independent test of sites. With 2,048 features, `site label-requests` printed none after
12 hours of rows, and said that the labels cover the rows.

**Cause.** The recorded rows are limited to 32 MB, so such a site keeps one in 156 s. A request needs
three in five minutes.

**Fix.** The call fails with that cause, and says how long a labelled period must be. Requests of that
length would last an hour at 16,384 features, in which a count seldom stays the same. Keeping enough rows
would take 400 MB of a device's flash.

**Test.** `test_a_sensor_too_wide_for_requests_gets_advice_that_works` in
`tests/unit/site/test_label_requests.py`.
