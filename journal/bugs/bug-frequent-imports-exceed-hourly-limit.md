# Frequent imports exceeded the limit of samples for each hour

**Found by** an independent test of the clients. An import every 5 minutes gave 120 samples of one
label and hour instead of 15, and so evicted other days sooner.

**Cause.** The limit applied to each import by itself.

**Fix.** The samples of earlier imports count toward it.

**Tests.** `test_frequent_imports_stay_within_the_hourly_limit` in
`tests/unit/site/state/test_label_import.py`.
