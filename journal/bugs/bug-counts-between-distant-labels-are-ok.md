# Counts between distant labels were wrongly `ok`

**Found by** an independent test of a site. With labels of only 0 and 10, a few people were counted as many, with the status `ok`.

**Cause.** The rule weighed the number of labelled periods, but not where the labels lie. The curve between them is interpolated, while the signal saturates.

**Fix.** A count is not `ok` if an unlabelled count of its gap is over 3 people away. The rule has no constant. On the medium recorded room, nearly all
far errors of nine label sets fell on those counts. A blend does not lift the rule: it removed those errors on `multipath`, but not on the recording.

**Cost.** With labels of only 0 and 10, a true 10 is `uncertain` too, unless the signal is very clear. Sites with four answers lose up to 13% of their `ok` rows,
and the other benchmarked labellings at most 1%.

**Test.** `test_counts_between_distant_labels_are_not_wrongly_ok`.
