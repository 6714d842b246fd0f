# Labels went to rows from before a clock was set back

**Found by** an independent test of the SDK. After a step of 40 s, 13 of 15 samples with the label 9
were rows of the empty room.

**Cause.** Each interval kept its first row, which had the fast clock's time.

**Fix.** When live rows pass a time that already has rows, those are marked as ambiguous, by
inverting their checksum, and become no samples. Keeping the later rows was rejected: the site
cannot tell which of the two clocks was right, and the earlier rows may have labels that must stay
correctable.

**Tests.** `test_time_that_the_clock_passes_twice_gives_no_sample` in
`tests/unit/site/state/test_label_import.py`.
