# Which periods a site asks about

## Problem

Labels are what an operator pays for. An earlier prototype showed that three answers, spread over the quantiles
of motion, and one of the closed room give an MAE of about 1.0 on Wi-CaL, where four random minutes give 1.85. The
aims: 0.9 with peers and 1.0 without from four answers, 0.75 from ten, and 0.05 for empty rows.

## Method

A site records a day of one of the five main schedules, and asks. Each answer is the median count of its period.
The site counts through a second day, and three windows of a third are scored. Cells are the MAE of occupied rows without
a blend, over 120 site-days. Their standard error is about 0.05, so only large differences mean anything. From the
second table on, I also scored 30 sites of each generator. Both rooms took part in every choice, so
[the final table](../docs/accuracy.md#label-requests) has fresh schedules, but no fresh room.

## Options

Four answers from two recorded days, with the first version of the Gaussian process:

| Choice | MAE |
|---|---|
| Random occupied periods of 2 minutes, and an empty one | 1.48 |
| The level is the features' variance within a period | 2.15 |
| The level is the first principal component of the periods' means | 1.29 |
| The same of the occupied periods alone | 1.32 |
| The direction that covaries with the variance | 1.28 |
| The first principal component, with periods of 1 minute | 1.54 |
| **With periods of 5 minutes** | 0.99 |

Wrong guess: that the variance would order the counts, because it finds the empty room so well. It saturates, and the highest
answer was 2.6 people below the fullest period. The length mattered more than anything else. Noise is correlated for minutes,
so a short period's level is mostly noise, and its samples understate that noise.

The kernel's length, its linear part, the weight of rare levels and that of the highest level each moved the MAE by 0.05 or less.

## A period should have one count

Four answers from one day:

| The answer's variance grows with | Wi-CaL | Generators |
|---|---|---|
| The squared change between the period's halves | 0.88 | 0.92 |
| The variance of its thirds | 0.95 | 0.82 |
| The squared change from the first third to the last | 0.83 | 0.86 |
| **That, and the variance of the thirds beyond the usual one** | 0.87 | 0.82 |

The site model changed between these runs, which alone gave 0.02. A visit in the middle of an empty period changes neither
end, and such periods wasted one answer in about a quarter of the generated shops. But the more weight the variance had, the worse
Wi-CaL got (1.04 with five times as much). My explanation is that the steadiest periods hide the noise along the count's direction, which I did
not test. The chosen form penalizes only the unusual periods.

## Finding the empty room

The first version took the periods with little variance. On `latent` and `multipath`, people add almost none, so 13% of the generated
sites never asked about their empty room. Where the quiet periods span over half of all positions, the empty room is now the end of the axis with
less variance. That is the wrong end for 3 of 30 `multipath` sites. They still ask about the other end, and get the answer 0 there.

## How many requests are open

A request is open if it removes 2.5% of the error's variance. That gave 3.6 to 3.8 requests after the first day, and 1.8 to 2.0 after
the second. The process's slow part decays over 30 days, so requests open again as labels age. That time is an assumption: no
recording spans more than three days.

## The same path twice

An import replaces its path's earlier labels from its first line to its last. A second `answers.csv` would so have removed every
earlier answer between its lines, or been refused for its gaps. I considered recognizing a file of requests by its aligned periods
of five minutes, but a door counter's export looks the same. The site now stores the last 256 requests that it has handed out. A file whose
periods are all among them removes nothing between them.

## Result

[The final table](../docs/accuracy.md#label-requests) meets the aims for occupied rows, and misses that for empty ones with four answers. Its baseline refutes my expectation: with periods of
five minutes, an empty one and three random occupied ones give 0.97, against 0.91 for requests. The earlier gap of 1.48 to 1.29 was for periods of two minutes. What the choice
adds is that nobody has to know when the room was empty or occupied, and the number of requests that are worth asking.

## Cost

Choosing reads at most 20,000 recorded rows. With a full history of 15, 105 or 1,024 features, it took 0.3 to 0.6 s of CPU time on a busy machine,
and allocated 21 MB. With over 256 features, only every second to fourth period is a candidate.
An upload needs the number of open requests, so the site computes it once an hour, when its rows have doubled, and after new labels
while a request is open.
