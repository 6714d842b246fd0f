# The gain's trend and margin in a changing fleet

The absent sites and the estimate of level 5 are in [fleet-gain-estimate.md](fleet-gain-estimate.md).

## Problem

The history holds sums by cohort, and the report treated them as if every round had the same sites.
Buses that stopped for the night gave a [change of -0.225](bugs/bug-absent-sites-change-trend.md), and twelve
sites that had just begun to measure [counted as one](bugs/bug-report-margin-ignores-new-gains.md).

## Trend

| Option | Verdict |
|---|---|
| Compare each cohort with itself | Not enough: the better half of one cohort can be absent |
| Also require equal numbers of sites | Unknown whenever participation varies, and wrong if one shift replaces another. Used for rounds from below feature level 4, with a tolerance of 5% |
| Store each site's gain | Not built. The state would grow with the fleet |
| Store the total change of the sites' own gains in each round | Chosen |

The recorder compares the site table with that of the last summarized round. The changes add up to an
index, and the trend is the difference of its means over the two halves, divided by
[one number of sites](bugs/bug-joining-sites-move-trend.md). For a constant fleet, that is the
earlier figure. An absent site of the last day stays in the denominator as unchanged. Otherwise a fall of
0.4 at all sites, half of them absent for a round, would add up to 0.6.

A tally also holds the index's sum over its rounds, so merging a cohort's rounds into hours is exact.
The size of pooled cohorts is estimated from their measured site-rounds, which is approximate but keeps 0 at 0. The
fleet's change is the mean of the cohorts', weighted by their sites.

A node that takes over the report builds the previous round's table first, which reads the changed uploads
twice. It misses the change of a site that returns in that very round, and of all sites if the previous
round has expired. The recorder keeps one more table in memory.

The six new numbers of a tally are written only at level 4, and are omitted while they are 0. Merging 499
random periods of levels 2 and 3 gave the same bytes as release 0.3.0.

## Sample size

Taking the largest round's sites would be overconfident: one site with 0.5 for 36 rounds and eleven with 0
for one round would "help". The mean weights a site by its rounds, so the sample size is Kish's effective
number for those weights, 1.7 here. The history does not say which sites took part, so smaller rounds are
taken for subsets of larger ones, which gives the lowest number. Level 4 counts the rounds without a gain,
so that a merged hour does not spread its sites over them.
