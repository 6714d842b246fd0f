# Evaluating on recordings, and the verdict of `evaluate`

## Problem

`evaluate` compared the site model only with itself and with the nearest class mean. It could report
a large gain for a counter that was worse than a constant, which is what the Wi-CaL recordings
showed. It also needed hand-made arrays, and left the conclusion to the reader.

## The recorded benchmark

It runs the code of `evaluate`, so a benchmark figure is also a figure of the product. With release
0.1.0's site model it agrees with the design study:

| `links`, by labels | 0 | 30 empty | 3 | 10 | 30 | 100 |
|---|---|---|---|---|---|---|
| `peer`, design study | 3.57 | 3.82 | 4.10 | 2.38 | 2.28 | 2.80 |
| `peer`, here | 3.78 | 3.81 | 4.05 | 2.07 | 2.27 | 2.28 |
| Best local model, design study | | | 1.86 | 1.37 | 1.32 | 1.10 |
| Best local model, here | | | 1.81 | 1.51 | 1.43 | 1.12 |
| Best central model, design study | 1.77 | 1.56 | 1.61 | 1.41 | 1.26 | 1.06 |
| Best central model, here | 1.70 | 1.61 | 1.58 | 1.42 | 1.34 | 1.14 |

On `paper`, boosted trees score 0.38 and 0.52 (design study: 0.38 and 0.50). That site model scores
0.67 and 1.05 (0.38 and 1.12); the difference in the small room was not traced. On `days` with 30
labels, the best local model scores 0.83 (0.68), so that column is harder here than in the study.

Two faults of the benchmark itself:

- The cache key of the scikit-learn results hashed a site's rows but not whether they were scored.
  Both rooms of `paper` got one key, which showed as two identical columns.
- `threadpool_limits` covers only libraries that are already loaded. scikit-learn is imported lazily,
  so each worker ran its boosted trees on every core and none finished.

## Ridge regression

A weak baseline would flatter sharing. The built-in one scales its penalties by the feature count,
starts them higher, and keeps counts within the site's labels. On `links` with 3, 10, 30 and 100
labels it scores 1.99, 1.67, 1.53 and 1.14, against 2.06, 2.09, 1.71 and 1.21 for scikit-learn's
`RidgeCV`. The gains of those differences were not measured separately.

## The same counts as the agent

Arrays keep their documented behaviour: a site sees all of its test rows before it counts. An agent
cannot, so a CSV file is counted in time order, in the batches that the agent uses.

`benchmarks/accuracy/agents.py` compares the two, count by count. At first only 1,017 of 1,350 counts
were equal, although the MAE was within 0.01: `evaluate` added the earlier unlabelled rows in one
call, which moved every later adaptation. With the agent's batches, all 1,350 were equal. Sites
without labels still differed, because the agent discarded rows until it had a blend.

## The held-out day

| Option | Outcome |
|---|---|
| Each site's own last day | Rejected: peers' training rows could be later than a site's test rows |
| The last 24 hours | Rejected: with daily visits, it can split the previous day's visit |
| The last UTC day | Splits a working day in America or eastern Asia |
| The last day, starting at an hour without labels if midnight UTC has them | Chosen; `--test-from` overrides it |

## Labels saved

Limiting every site's labels at once answers another question, because at 0 labels nobody has
anything to share. So a quarter of the curve's sites is limited at a time. The other sites' uploads
are built once and reused, and at most 32 sites are scored, so that the curve's cost hardly grows
with the fleet.

Taking a site's first n labels would give a single count on recordings that are sorted by count. The
curve takes equally many first rows of each count instead. A gain of 0.05 or less counts as no
saving: on a flat curve it would be reported as hundreds of labels.
