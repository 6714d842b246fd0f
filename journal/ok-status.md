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
| **The width, plus an allowance for the labels** (the first rule, commit `65dcc4b2`) | 5 / 1.9 | 24 / 1.0 | 52 / 0.2 | 2 / 1.4 | 17 / 0.8 |

Wrong guess: I expected the posterior to know when it is wrong. With few labels it is sharpest where it errs, because a
row resembles the one recording of some count. Nine people were counted as 4 with a narrow interval, by both curves.
No signal of the row finds that, so the allowance depends only on the labels.

Errors over 3 are common in the middle of a room for 10: 10% to 27% of the rows that were counted as 4 to 6. Any
rule that reaches 1% therefore marks most of those rows. This is the cost of the status, also where it is not
needed: `latent` has no wrong rows, and only 45% to 100% of them are `ok` in most scenarios.

## What each term of the first rule gained

- **The share of rows at the highest label.** With `low` labels, it lowered the wrong rows from 7.8% to 1.1% with peers in
  the same room, and from 21% to 3.9% with the others.
- **An interval that reaches the highest known count is open.** Six `motion` rooms for 10 with labels of 0 to 5 and no
  blend went from 14% to 1.6%. It costs up to 10 points of the `ok` share.
- **An interval of one count is exempt** from both. Otherwise a clear signal of two guests was `uncertain` all night.

## The nine bugs

| Bug | Now |
|---|---|
| [An undetected empty room](bugs/bug-undetected-empty-room-counts-as-crowd.md), [adjacent high labels](bugs/bug-high-labels-interval-excludes-zero.md), [one person](bugs/bug-one-person-becomes-class-0.md), and a few labels of two counts | The count is as wrong as before. Every row is `uncertain`, and 92% to 100% of the intervals cover the truth |
| [A vacant room](bugs/bug-vacant-room-counts-as-occupied.md) and [a full room](bugs/bug-full-room-is-undercounted.md) without labels | `uncalibrated`, as before. The upper bound of such a site now keeps the probability above the last class, which raised the lowest coverage of four full rooms from 68% to 73% |
| [A change of gain](bugs/bug-gain-change-counts-as-people.md) | The fit without the limit on the gain now counts every row. Before, it widened all intervals from the next adaptation on, so up to 1,024 rows were `ok` and wrong. In five trials, at least 91% of the rows are `uncertain` and all intervals cover the truth |
| [An unmoved site](bugs/bug-unmoved-site-reports-move.md) | Fixed for a site without class 0: the mean of its four rows that are nearest to the curve must be far from it too. Among 153 such sites, false reports fell from 10 to 0, and noticed moves from 82 to 79 |
| [A move to a similar room](bugs/bug-move-goes-unnoticed.md) | Cannot be detected. The test of it and `test_move_to_another_room_is_noticed` draw the same offset from the same generator, once as a move and once as a later day. The site adapts to it: its `ok` rows are within 1, and over 90% of the intervals cover the truth |

My first version of the gain check took the limited fit's unadapted curve as its fallback. That curve explains a change of
gain as people with a small residual, so it replaced the check exactly when it was needed.

## The first rule on seed 1

Recorded days have 0.04% to 0.44% wrong `ok` rows, with a coverage of 0.76 to 0.88. The share of occupied rows that are `ok` is
1% to 5% with 10 labels, 18% to 20% with 30, and 43% to 49% with 100.

That seed was lucky. A few site-days hold most wrong rows, so one seed says little. With 10 or 30 labels, seed 0 has up to 2.2% and
seed 3 up to 2.1%. The first rule also had two holes:

- `motion` with `correlated` had 3.5%. Its sites have about 100 samples, but from three or four periods.
- No benchmark scored a site without a blend. With `low` labels, 10% of its `ok` rows were wrong. Most had an interval of one
  count, which was exempt: adapting moves the curve under the rows, and seven or more people become a sharp 3.

## The second rule

I saved every row's signals, and tried rules on those. Constants were chosen on the recorded seeds 0, 1 and 3, and on the
generators' seeds 401, 402, 411 and 412. The rows without a blend are the site's own curve in the same runs.

| Attempt | Result |
|---|---|
| Boosted trees on 22 signals, as a ceiling | 15%, 37% and 60% `ok` with 10, 30 and 100 labels, but 2.1% wrong with 10. They can tell the two rooms by their highest label, which no other room allows |
| The probability of a far error, from a heavy-tailed model with 6 to 15 fitted constants | At most 9 points more `ok` rows than the first rule, and 1.5% to 7.7% wrong with `low` labels in the other room |
| An allowance that grows with the count | Fewer `ok` rows at the same error |
| Logistic models for each direction of the error, with greedily chosen signals | Within the labels, the best signals were the width, the count 0 and the number of labelled **periods**. The number of samples was never chosen. Above the labels, they relied on the blend's range, and had 4% to 9% wrong in the other room |
| A lower risk of a fuller room if no peer has a higher count | 20% instead of 13% `ok` with 30 labels. Rejected: if the same few people stage all visits, no peer has a higher count either |
| A lower risk of a fuller room with more samples | 51% instead of 43% `ok` with 100 labels. Rejected: only in this benchmark do 100 labels always cover all counts |
| Periods without a limit | Shuffled samples look like many periods: 11% to 20% wrong with `low` labels. |
| Half the risk for an overcount | 43% instead of 38% `ok` with 100 labels, but up to 2.7% wrong with 10 or 30 on seed 3 |

The chosen rule compares the squared size of the interval with the number of periods, as for the variance of a mean. It counts each
direction in which a far error is possible. The rule about an open interval is gone. An unknown share of rows at the highest label is 0.5:
with 0, a site's first rows were `ok`, and 6% of all `ok` rows of six fuller rooms were wrong.

The three recorded seeds together, and the generators' four:

| Case | First rule | Second rule |
|---|---|---|
| Same room, 10 labels | 5 / 1.2 | 7 / 0.4 |
| Same room, 30 | 19 / 0.7 | 14 / 0.0 |
| Same room, 100 | 40 / 0.3 | 38 / 0.0 |
| Same room, `low` | 13 / 2.1 | 11 / 0.1 |
| Other room, 10 | 1 / 1.1 | 3 / 0.8 |
| Other room, 30 | 18 / 0.9 | 12 / 0.4 |
| Other room, 100 | 48 / 0.3 | 36 / 0.1 |
| Other room, `low` | 14 / 4.2 | 12 / 0.5 |
| No blend, 30 | 27 / 1.3 | 19 / 0.9 |
| No blend, `low` | 33 / 9.9 | 13 / 1.9 |
| `motion` `correlated` | 21 / 2.3 | 15 / 0.5 |
| `motion` `drift` | 17 / 1.3 | 16 / 1.2 |
| `motion` `continuous` | 17 / 1.9 | 16 / 1.6 |
| `latent` `few_samples` | 44 / 0.0 | 59 / 0.0 |

[Accuracy](../docs/accuracy.md#harm-and-the-status-ok) has the figures of seeds on which nothing was chosen.

## Still open

- The aim was also more `ok` rows, and that failed. No rule that I tried had many more at 1%, unless it knew the room's size.
  `capacity` declares that size: it raises the share from 7%, 16% and 38% to 17%, 38% and 57%.
- On [WiCount](blend-trust.md#another-recording), 3%, 6% and 21% of the occupied rows are `ok` with 10, 30 and 100 labels, against 4%, 10% and 31%
  with the first rule. No error of a room for 3 can exceed 3, but a site without `capacity` cannot know that.
- With `low` labels, the fresh seed 4 has 1.5% and 2.7% wrong rows, and 4.5% without a blend. With 10 labels and peers in the
  other room it has 1.2%. On the fresh seed 404, `motion` with `correlated` has 2.0%.
- On generated fleets, the coverage of `ok` rows is mostly above 0.90. Many are empty rows, and `latent` errs by so
  little that any interval of three counts covers it. The intersection of the two curves' intervals lowered the recorded coverage to 0.58 to 0.79, and
  left `latent` at 0.93 or more.

## The third rule

Sites with four answers to [label requests](label-requests.md) had 1% to 2% of far errors in all, but only 3% to 4% of their rows were `ok`. The second rule
saw three periods, whatever their length. I saved every row's signals again, for the recorded seeds 0 and 1, the generators' seeds 401 and 402, and WiCount.

| Attempt | Result |
|---|---|
| One logistic model of nine signals | Under 25% `ok` with peers in the same room, and yet up to 9% wrong on `motion` |
| Boosted trees of all signals | 60% `ok` with 30 labels, at 0.3% wrong. They can recognize the two rooms by their highest label, so I did not trust them |
| A logistic model for each direction of error | 55% to 72% `ok` with 30 or 100 labels, but 15% wrong with `low` labels and peers in the other room. Its weights for a fuller room had opposite signs on Wi-CaL and on the generators |
| A sum of three risks, searched on seed 0 alone | 32% `ok` with four answers, but up to 9.7% wrong with `low` labels on seed 1 |
| Labelled minutes as the evidence | No better than the number of samples |
| **A sum of three risks, searched on both seeds** | See below |

The chosen rule separates the three ways to be far off. Counts that are too high are rare, and the interval's lower part predicts them well. The samples now count beside their
periods. Two more shares show a fuller room: the rows beyond the curve before its adaptation, and those above the labels with the blend.

| Seed 1, or 0 for answers | Second rule | As searched |
|---|---|---|
| Same room, 10 labels | 8 / 0.1 | 10 / 0.7 |
| Same room, 30 | 15 / 0.0 | 25 / 0.2 |
| Same room, 100 | 44 / 0.1 | 58 / 0.2 |
| Same room, 4 answers | 4 / 0.2 | 14 / 0.2 |
| Same room, 10 answers | 17 / 0.1 | 40 / 0.1 |
| No blend, `low` | 14 / 2.8 | 14 / 1.9 |

The tests then showed what my search had missed: it had few sites without a blend. There, no second curve widens a doubtful interval, and 3% to 5% of the `ok` rows of
`motion` were wrong. The product therefore doubles the risks without a blend, keeps the earlier limit of four counts in an interval, and weighs counts that are too high by 1.4, not 0.9. Those changes
give back part of the gain.

The search had also halved the risk of a fuller room where no peer has a far higher class. The fresh seed 4 refuted that, so I deleted the term. Seed 4 is therefore no longer a clean test.

| Factor where no peer has a far higher class | Same room, 30 | Same, 100 | Same, 4 answers | Other, 10 | Other, `low` |
|---|---|---|---|---|---|
| 0.5 | 23 / 0.2 | 63 / 0.1 | 27 / 0.6 | 4 / 2.3 | 15 / 7.6 |
| **1** | 20 / 0.2 | 55 / 0.1 | 22 / 0.7 | 4 / 1.7 | 14 / 3.0 |
| 2 | 17 / 0.2 | 47 / 0.2 | 14 / 1.1 | 4 / 1.3 | 12 / 0.3 |

The limit is the room that is fuller than its labels. A room for 10 with labels up to 4 looks like a fully labelled room for 5 in every signal that I saved, at least on some days. Each
rule that made most rows `ok` in the second had several percent wrong in the first. `capacity` declares the difference.

## The fourth rule

The third rule had up to 3.4% of wrong rows after the first drift terms were removed. Its constants had been searched for one model, on the widths of intervals, which are small integers.
The fourth uses the deviation of the two curves' posteriors around the count, and each risk is a product of powers.

I used the 8,880 sites of [the second trust rule](blend-trust.md#the-second-rule), a part of them also without their blend. CMA-ES maximized the mean root of each group's `ok` share. It penalized each group's wrong share
plus one standard error over its sites, from 0.7% on.

| Attempt | Mean `ok` share | Groups over 1% |
|---|---|---|
| The third rule | 0.288 | 9 |
| Eight families, searched on seed 0 and scored on seed 1 | 0.30 to 0.42 | 10 to 16, with up to 9% |
| Searched on both: the interval's width | 0.213 | 3 |
| The posteriors' tails | 0.262 | 0 |
| The number of samples and the drift | 0.299 | 2 |
| **The posteriors' deviation, the calibration's deviation and the peers' support** | 0.312 | 1 |

- One seed of 120 site-days is too little to fit a 1% limit. The second line had up to half as many `ok` rows again, and none of those rules held.
- The worst sites were **crowds counted as 0**, for which no rule had had a risk. The count 0 now has one, which grows with the row's count before the adaptation. That finding also led to
  [a fix of the curve](drift.md#the-second-attempt).
- Seed 4 of the real benchmark then had 2.1% and 1.25% with peers in the other room. With 10 labels, posteriors were sharp and wrong, so their deviation now has a floor that grows with the label deficit. I also raised
  the risk of a fuller room by a fifth, and halved that of an overcount. The tables in the docs are of seed 5, on which nothing was chosen.
  It has 1.3% in two lines with 30 labels, so the limit still does not hold on every seed.
- Halving the risk within the labels gave 28% instead of 24% `ok` rows with 100 labels, but 1.6% wrong rows with 10 answers.

**The share of `ok` rows did not rise,** and with 100 labels it fell. What limits it is still the room that is fuller than its labels.

### The interval of `ok` rows

The union of two curves' 10% and 90% quantiles covers far more than 80% of discrete counts. An `ok` count above 0 now has a margin that was fitted to such rows.

| Margin | Groups of 80 whose occupied `ok` rows are covered by 75% to 90% |
|---|---|
| The union | 39 |
| The root of the posteriors' deviation | 51 |
| **With the samples' autocorrelation** | 55 |
| With the drift, the support and the autocorrelation | 56 |

`latent` stays above 90%, while the fresh recorded seed has 68% to 74% in five lines, so one margin does not serve both. A count of 0 keeps the union, which covers people who keep still; a test showed that the margin does not. The empty room's
rows are nearly all covered, so a scenario whose `ok` rows are mostly empty cannot reach 90% with honest intervals.
