# An audit of the site's side

Real agents and `Site` ran against three local nodes, following the docs.

## Whole days

Each site took labels from one day, lived through a second, got its blend, and was restarted on a
third, at 400 rows an hour. Rows came from links 0 and 3 of Wi-CaL's medium room, extended by phase
randomization, with the other three links as peers. They also came from a new generator with 40
features, a curved response, and heavy-tailed, correlated noise. Each case ran once. Figures are the
MAE of occupied rows, unless marked.

| Situation | Generator | Link 0 | Link 3 |
|---|---|---|---|
| 110 labels, a night, then 1 or 2 people (without adaptation) | 0.01 (0.04) | 0.26 (0.46) | 0.18 (0.30) |
| 32 labels, 3 to 10 people, 2% noisy rows (without them) | 0.28 (0.25) | 1.99 (2.09) | 2.29 (2.16) |
| The same without labels | 0.21 (0.21) | 4.07 (4.07) | 3.52 (2.99) |
| A bus among labelled hotel rooms | No blend | No blend | No blend |
| A room of 0 to 2 among larger ones (alone) | 0.00 (0.00) | 0.42 (0.56) | 0.09 (0.09) |
| No labels, vacant: the mean count | 0.0 | 0.0 | 0.0 |
| No labels, always 8 to 10: the mean count, and coverage | 8.7, 100% | 10.0, 100% | **3.9, 54%** |
| A day, a night and a day (without adaptation); no row was `moved` | 0.12 (0.27) | 1.04 (1.58) | 1.07 (1.35) |
| At least twice the highest label: rows marked `out_of_range` | 100% | **58%** | **76%** |

The bold cases are open. The model was changed after a first run of these cases, so they are not held
out. That run found a false empty room (MAE 4.83) and a loss of 0.31 from adapting. A separate case
found 8% of miscounts with an exact blend and well-separated classes.

## Faults that were fixed

| Fault | Found by |
|---|---|
| An upgrade [cut a cohort off](space-definitions.md) if its columns differed from the first site's | Agents of both versions |
| Local labels were [matched an hour away](late-labels.md) | A trial in Paris time |
| One early time [removed earlier imports](late-labels.md) | A trial with a time of 0 |
| `site reset` forgot the [certificate cutoff](certificate-cutoff.md) | Reading |
| A state log was [compacted without garbage](flash-writes.md) | Counting written bytes by record |
| Recorded agents left definition requests unchecked, even a 401 for a current token | Reading |

## Other checks

- 30 random sequences of 50 imports, corrections, labelled rows, resets and restarts, with an upload
  after each step. No sample's leverage in the span of all prototypes exceeded 1/3.
- `--format jsonl --every 60` through `mosquitto_pub` and a local broker delivered all 150 periods,
  with right counts after labels were imported into the running agent.
- One peer with 300, 12 and 45 samples gave a `support` of 64 in each class.
- Adding 256 labels took 12 to 16 ms of CPU after 20,000, and 15 to 16 ms after a million.
- 305 variants of the agent's input, two label files, a fleet file and a site list changed no count or
  label silently. The agent reads a spreadsheet's day numbers as seconds, with a warning.
- 15 decoders were fuzzed with coverage guidance for 60 s each, within 1 GiB, without a failure.
