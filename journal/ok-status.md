# When a count is `ok`

## Problem

`ok` meant that the site had 8 labels of an occupied room, and nothing else. At `a183d6f6`, 2% to 12% of the occupied `ok`
rows of recorded days were off by over 3 people, and up to 21% with labels of low counts alone. Nine open bugs were
wrong counts or statuses, and each earlier fix had added a rule for one of them.

The aim: at most 1% of the `ok` rows are off by over 3 in a room for up to 10, and their intervals cover 75% to 90%.
Data and seeds are those of [blend-trust](blend-trust.md). Cells are the share of `ok` rows, and of wrong ones among
them, in percent.

## Designs

| Rule, on seed 0 | Same room, 10 labels | Same, 30 | Same, 100 | Other, 10 | Other, 30 |
|---|---|---|---|---|---|
| `a183d6f6` | 73 / 7.8 | 97 / 3.6 | 97 / 1.4 | 75 / 12.2 | 99 / 6.0 |
| The model's own probability of an error over 3 is below 0.2% | 27 / 1.7 | 49 / 0.6 | 63 / 0.2 | 15 / 11.6 | 41 / 3.0 |
| The interval has at most 3 counts | 13 / 3.6 | 37 / 1.4 | 52 / 0.2 | 10 / 9.7 | 30 / 2.7 |
| A logistic model of 26 signals, fitted to most of the scored rows | 16 / 1.4 | 36 / 1.9 | 49 / 0.1 | 10 / 0.8 | 23 / 0.5 |
| **The width, plus an allowance for the labels** | 5 / 1.9 | 24 / 1.0 | 52 / 0.2 | 2 / 1.4 | 17 / 0.8 |

Wrong guess: I expected the posterior to know when it is wrong. With few labels it is sharpest where it errs, because a
row resembles the one recording of some count. Nine people were counted as 4 with a narrow interval, by both curves.
No signal of the row finds that, so the allowance depends only on the labels.

Errors over 3 are common in the middle of a room for 10: 10% to 27% of the rows that were counted as 4 to 6. Any
rule that reaches 1% therefore marks most of those rows. This is the cost of the status, also where it is not
needed: `latent` has no wrong rows, and only 45% to 100% of them are `ok` in most scenarios.

## What each term gains

- **The share of rows at the highest label.** With `low` labels, it lowered the wrong rows from 7.8% to 1.1% with peers in
  the same room, and from 21% to 3.9% with the others.
- **An interval that reaches the highest known count is open.** Six `motion` rooms for 10 with labels of 0 to 5 and no
  blend went from 14% to 1.6%. It costs up to 10 points of the `ok` share.
- **An interval of one count is exempt** from both. Otherwise a clear signal of two guests was `uncertain` all night.

## The nine bugs

| Bug | Now |
|---|---|
| [An undetected empty room](bug-undetected-empty-room-counts-as-crowd.md), [adjacent high labels](bug-high-labels-interval-excludes-zero.md), [one person](bug-one-person-becomes-class-0.md), and a few labels of two counts | The count is as wrong as before. Every row is `uncertain`, and 92% to 100% of the intervals cover the truth |
| [A vacant room](bug-vacant-room-counts-as-occupied.md) and [a full room](bug-full-room-is-undercounted.md) without labels | `uncalibrated`, as before. The upper bound of such a site now keeps the probability above the last class, which raised the lowest coverage of four full rooms from 68% to 73% |
| [A change of gain](bug-gain-change-counts-as-people.md) | The fit without the limit on the gain now counts every row. Before, it widened all intervals from the next adaptation on, so up to 1,024 rows were `ok` and wrong. In five trials, at least 91% of the rows are `uncertain` and all intervals cover the truth |
| [An unmoved site](bug-unmoved-site-reports-move.md) | Fixed for a site without class 0: the mean of its four rows that are nearest to the curve must be far from it too. Among 153 such sites, false reports fell from 10 to 0, and noticed moves from 82 to 79 |
| [A move to a similar room](bug-move-goes-unnoticed.md) | Cannot be detected. The test of it and `test_move_to_another_room_is_noticed` draw the same offset from the same generator, once as a move and once as a later day. The site adapts to it: its `ok` rows are within 1, and over 90% of the intervals cover the truth |

My first version of the gain check took the limited fit's unadapted curve as its fallback. That curve explains a change of
gain as people with a small residual, so it replaced the check exactly when it was needed.

## Result on seed 1

Recorded days have 0.04% to 0.44% wrong `ok` rows, with a coverage of 0.76 to 0.88. The share of occupied rows that are `ok` is
1% to 5% with 10 labels, 18% to 20% with 30, and 43% to 49% with 100. [Accuracy](../docs/accuracy.md#harm-and-the-status-ok) has all figures.

## Still open

- With `low` labels, 1.4% and 2.9% of the `ok` rows are wrong, against 16% and 21% before.
- `motion` with `correlated` has 3.5%, against 6.2%. Its sites have three or four long visits. An allowance from the number of visits
  reached 1.9% on seed 0, against 2.6%, and was not kept. Counted in order on seed 2, `correlated` has 2.8% and `drift` 1.3%.
- On generated fleets, the coverage of `ok` rows is 0.86 to 1.00, and mostly above 0.90. Many are empty rows, and `latent` errs by so
  little that any interval of three counts covers it. The intersection of the two curves' intervals lowered the recorded coverage to 0.58 to 0.79, and
  left `latent` at 0.93 or more.
