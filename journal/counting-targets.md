# The counting targets of 0.4.0

Each figure is from one run of [Accuracy](../docs/accuracy.md), unless its line names another source. The recorded rooms are those on which the model was developed.

| Figure | Target | Measured | Met |
|---|---|---|---|
| Harmed sites of a generated scenario | 5% | 8% in `motion` with `correlated`, and at most 3% in the other 47 | No |
| Harmed site-days, 3 labels | 15% | 5.8% and 12.5% | Yes |
| Harmed site-days, from 10 labels on | 8% | 9.2% with four answers and peers in the other room, and at most 7.5% elsewhere | No |
| The share of the gain of 0.3.1 that is kept, with 3 and 10 labels | 70% | 72% and 62%; see below | No |
| Wrong `ok` rows, recorded | 1% | 1.3% with 30 labels and peers in the other room or none, and at most 0.8% elsewhere | No |
| Wrong `ok` rows, generated | 1% | At most 0.15% | Yes |
| Coverage of `ok` rows, recorded | 0.75 to 0.90 | 0.68 to 0.94. Of 19 lines, 4 are too low and 6 too high | No |
| Coverage of `ok` rows, generated | 0.75 to 0.90 | 0.80 to 1.00. Of 48 scenarios, 17 are within | No |
| The report's interval contains the true gain | 90 of 100 pilots | 89 ([Monitoring](../docs/monitoring.md#how-often-it-is-right)) | No |
| Four answers, with peers and alone | 0.9 and 1.0 | 0.88 and 0.92 | Yes |
| Ten answers | 0.75 | 0.73 | Yes |
| Empty rows, with four and ten answers | 0.05 | 0.10 and 0.04 | No |
| 10 and 100 labels, at 300 rows an hour | 0.85 and 0.75 | 1.28 and 0.88 | No |
| A round's CPU time | 1 s | [Met up to 512 features](round-cpu-time.md), and 2.2 s with 1,024 | No |

**The kept gain** is from seed 4, on which [0.3.1 was measured](drift.md#was-031-better). It gains 0.25 with 3 labels and 0.11 with 10. We gain 0.18 and 0.07, against 0.11 and 0.07 before
[the fix for narrow labels](narrow-labels.md) and [the keyed mask](keyed-masking.md). On the seed of the tables we gain only 0.13 and 0.05; 0.3.1 was not run on it. The share on generated fleets was not measured again.

**The mask's draw matters without labels.** Such a site has only its peers' masked prototypes. In the `plain` condition, the benchmark's secret gives 1.62, five other secrets gave 1.44 to 1.53, and the previous mask gave 1.51.
The tables keep the benchmark's secret.

**The report's coverage fell** from 97 of the same 100 pilots, which were measured before the drift model, the keyed mask and the fix for narrow labels. I did not separate the three. In the first three pilots, the fix raised two
true gains by 0.2 and 0.6, and their estimates by under 0.1, which cost one covered pilot. The margin's constants were not fitted again.

**Method.** To save time, the tables ran under a driver that skips the sites' own scoring, which no blend reads, and caches equal fits. On four fleets it gave exactly the figures of the plain benchmark.
The scikit-learn columns depend on no code of the site model, and were not computed again. The `ridge` columns, which have the same inputs, are unchanged.
