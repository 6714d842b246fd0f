# Exactly even packet times gave `few_packets`

**Found by** a developer's simulation of pauses. With times of exactly k/25 s, 38% of the rows had the
status `few_packets`, as in 0.4.0. A jitter of 0.1 ms removed that.

**Cause.** The bins of 40 ms start at the first packet, so each packet lay on an edge. Rounding put two
into some bins and none into others, which left too few pairs of filled bins.

**Fix.** A packet up to 1 µs before an edge counts as after it.

**Test.** `test_packets_without_any_jitter_give_features_in_every_row` in
`tests/unit/site/csi/test_extractor.py`.
