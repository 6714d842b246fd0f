# Measuring whole days

## Problem

Every split presented all counts in short runs, and most let a site see its test rows before it
counted them. The site model of 0.2.0 did well there, and read steady occupancy as drift.

## Design

- Schedules are data: periods of a reflected random walk between two bounds, relative to the room's
  capacity. Recordings and generators share them.
- Occupied and empty rows are scored apart. Most rows of a day are empty, so a counter that always
  says 0 would otherwise look good.
- `evaluate` counts in order. A site without earlier rows has no mean to find its peers with. A second
  round would be exact, but doubles the cost and scores an installation's first minutes, so its
  upload has the mean of its first 512 test rows. The model does not see those rows early.
- Random schedules and three feature transformations were kept out of the choice of constants.

With 0.2.0's model, the five main schedules gave 2.16 / 1.68 / 1.48 on occupied rows with 0 / 30 / 100
labels, and 1.33 / 0.56 / 0.36 on empty rows, for eight scored sites. An earlier prototype had
2.03 / 1.61 / 1.47 and 1.13 / 0.37 / 0.35.

## The check on held-out conditions

Occupied rows of Wi-CaL under random schedules, with 0 / 30 / 100 labels:

| Features | 0.2.0 | The whole-day model |
|---|---|---|
| As recorded | 1.83 / 1.50 / 1.34 | 1.61 / 1.06 / 0.89 |
| In decibels | 2.03 / 1.54 / 1.36 | 1.60 / 1.02 / 0.92 |
| Each 7th | 1.91 / 1.52 / 1.31 | 1.53 / 1.01 / 0.99 |
| 32 random combinations | 2.10 / 1.79 / 1.62 | 1.81 / 1.23 / 0.98 |

A first run of this check showed a coverage of only 0.58 to 0.72, after which the intervals were
widened. So the final coverage on random schedules is not a held-out figure.

The guards on generated days found that a gain change of 2 dB raised MAE from 1.46 to 2.22. Wrong
guess: I blamed the change detector, but the loss stayed (2.02) when both days had the new gain. The
metric's gain deviation was too small, and is now measured.

## Costs that remain

Short runs got worse for sites with few labels: `links` with no labels, only the empty room and 3
labels went from 1.31, 1.40 and 1.35 to 1.45, 1.70 and 1.47. On `motion`, `deployment` went from 1.77
to 1.94, and `mostly_empty` from 0.30 to 0.68.
