# Repeated rows gave a biased prototype, or none

**Found by** an independent test of the last fixes. After 20,000 labelled rows with four distinct values,
two of five seeds published no prototype, and the others 3 samples. Where classes overlap, prototypes of a
few integers were also off by half a person.

**Cause.** To [hide single rows](bug-narrow-pairs-reveal-rows.md), a prototype counted each distinct row
once, in a fixed block of three. No exact mean can be both private and unbiased: weighting rows by their
frequency gives sums such as `a + b + c` and `4a + b + c`, whose difference is a row.

**Undone attempt.** Repeats form their own blocks. The mean of all of a class's blocks is rounded to a step of two to
four standard errors, and replaces the exact mean of the distinct rows where that is over half a step off.
A class without repeats is unchanged. One of `n` readings moves the mean by about `1 / (3 * sqrt(n))` steps,
so we wrongly expected that no difference of uploads shows it.

- Consecutive equal rows count as one reading, in `sample_counts` and, [with their weight](bug-held-reading-is-isolated.md), in the standard error.
- The step is a power of two, so it reveals the deviation only within a factor of two.
- The grid is shifted by a third of a step, so a prototype does not equal an integer row by chance.
- With an affine encoder, features are rounded. With another, embeddings are, [along their principal axes](bug-onnx-rounding-is-undone.md).

Largest prototype error in people, from one run each with six classes. It includes the sampling error.

| Features, decimals, deviation, signal per person | Rows | 0.3.0 | Before | Now |
|---|---|---|---|---|
| 4, 0, 1, 1 | 20,000 | 0.36 | 0.27 | 0.03 |
| 5, 0, 0.7, 0.5 | 5,000 | 0.49, one class missing | 0.44 | 0.06 |
| 8, 0, 0.4, 0.3 | 5,000 | 0.21 | 0.17 | 0.05 |
| 2, 1, 0.3, 0.3 | 5,000 | 0.75, five missing | 0.39 | 0.14 |
| 1, 2, 0.05, 0.1 | 2,000 | All missing | 0.59 | 0.05 |

**Rejected.** A reserve of first occurrences [became stale](bug-stale-prototypes-miscount-peers.md).
Repeats as substitutes for a logged block caused this bug. Weights for whole blocks that reproduce the
exact mean reveal as much as that mean.

**Its limits.** A class with one or two distinct rows has no prototype, as in 0.3.0, because its mean shows
those rows. If most samples of a class are equal, any unbiased prototype is near their row.

**Why it was undone.** Uploads revealed [a held reading](bug-held-reading-is-isolated.md) and
[the rows of a custom encoder](bug-onnx-rounding-is-undone.md). Both cases were repaired, but a block of repeats can be three
copies of one row, and no proof covers a series of uploads. A leak is worse than a bias that 0.3.0 has too.

**Failed attempt.** Never evicting a class's last block of first occurrences gave all of 8 seeds a prototype, instead of 4.
Its RMS error was 0.19 to 1.15 instead of 0.12, and 1.42 to 3.75 after the level had moved by 3. A wrong prototype harms peers more than none.

**Open**, both the bias and the missing prototype.

**Test.** `test_repeats_of_four_rows_leave_their_prototype` in `tests/unit/site/samples/test_sample_identity.py`.
