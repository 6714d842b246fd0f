# A simple rule for labelling visits

## Problem

The [similarity planner](labelling-visits.md) did no better than random visits on `motion`, in short runs
of all counts. It also needed whole uploads, so it saw a sample of 4,096 sites from one round, and took a
second. The site model has since been redesigned, and whole days now decide.

## Method

`python -m benchmarks.labelling_visits` makes 20 visits of 80 labels in a fleet of 120 sites. Each site
counts through a day of its room type's schedule at 60 rows an hour, gets its blend, and is scored in order
on another day. The figure is the mean over sites of the MAE of occupied rows. A plain random visit labels
the counts that occur, in correlated rows. Every other visit labels its counts equally often, in independent
rows, which flatters it; the columns "all counts" have that advantage too, and so isolate the choice of sites.

## The rule

Each visit goes to the cohort with the highest ratio of sites that need labels to labelled sites plus one,
and there to the site with the fewest labelled counts. A site needs labels if it has under half of the
counts that its room type commonly has. This needs only the [site table](site-table.md), so it covers every
site of the last day.

The first version kept the earlier planner's counts: up to the highest that the room type already has, or 4.
That was a wrong guess. In a sparse fleet nobody is ever asked for the higher counts: one fleet of 40 sites
ended at 5.43, against 2.34 for random visits (with the earlier site model). Asking for all counts up to a
full room, by itself, took `motion` deployment from 2.149 to 2.107 on seeds 501 to 505. Nothing else was tuned.

## Results on fresh seeds, 601 to 605

| MAE | No visits | Random | Random, all counts | Random unlabelled, all counts | Similarity planner (commit c976f8a) | The rule |
|---|---|---|---|---|---|---|
| `motion` deployment | 2.22 | 2.14 | 2.04 | 2.06 | 2.01 | 2.03 |
| `motion` sparse | 3.27 | 2.74 | 2.54 | 2.45 | 2.67 | 2.34 |
| `latent` deployment | 1.05 | 0.87 | 0.79 | 0.73 | 0.72 | 0.75 |
| `latent` sparse | 2.32 | 1.20 | 1.08 | 0.92 | 1.16 | 0.95 |
| `multipath` deployment | 1.28 | 1.12 | 1.06 | 1.03 | 1.03 | 1.01 |
| `multipath` sparse | 2.74 | 1.41 | 1.26 | 1.39 | 2.11 | 1.23 |
| Geometric mean of the 30 fleets | 1.965 | 1.445 | 1.333 | 1.295 | 1.446 | 1.266 |
| Fleets in which the rule is better | 30 | 25 | 20 | 20 | 19 | |

The similarity planner equals random visits overall: it is as good as the rule where half the sites have
labels, and poor in sparse fleets. Its limit on counts is the likely cause; it was not rerun without that
limit, because its cost rules it out anyway. The rule beats random visits by 12%, and in 8 of 10 `motion`
fleets. About 8 of those points come from how a visit labels, 3 from choosing unlabelled sites, and 2 from
the choice of cohort, which is within the noise here: 20 visits reach most of 20 cohorts by chance.
