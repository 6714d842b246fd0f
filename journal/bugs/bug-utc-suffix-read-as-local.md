# A time that ends in `UTC` was read as local time

**Found by** an independent test of the SDK and agent. With `--time-zone Europe/Paris`, all 36 samples
were labelled an hour off.

**Cause.** The suffix was matched and dropped. `strptime` drops it too, with `%Z` or a literal `Z`.

**Fix.** `UTC`, `GMT` and `Z` are offsets, with or without `--time-format`.

**Tests.** `test_spellings_of_one_time` in `tests/unit/site/agent/test_times.py`.
