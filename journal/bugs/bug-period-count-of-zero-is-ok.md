# A period's count of 0 from raw CSI was `ok`

**Found by** an independent test of input formats, with `--every 300`.

**Cause.** A period took its median count and its most frequent status independently. The rows of 0 split into two statuses, so a minority of `ok` rows with another count won.

**Fix.** A period is `ok` only if most of its rows are, and most of those with its count.

**Test.** `test_period_is_ok_only_if_most_rows_and_those_of_its_count_are`.
