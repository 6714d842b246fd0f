# The suspect list misses most labelling errors

**Found by** the measurements in [dashboard](../dashboard.md). It remains as a limit.

**Cause.** A blend is shifted to its site's mean, which hides the offset that shifted labels cause. On a
straight curve, they equal a healthy site's offset. Wrong rare classes have few samples.

**Tried.** Each measure was added to the present check, in a prototype. Its limit is the 99.9th or the 99th
percentile of the healthy sites of one seed. The table has the listed sites of another seed at both limits,
for all three generators with `faulty`, `uneven`, `mixed_samples` and `deployment`.

| Added measure | Healthy, of 6,300 | Wrong rare classes, of 75 | Shifted labels, of 75 |
|---|---|---|---|
| None | 53 | 17 | 8 |
| The fit's gain from shifting all labels | 58 / 104 | 17 / 17 | 14 / 21 |
| Its gain from relabelling one class | 56 / 91 | 22 / 30 | 8 / 10 |
| The residual along the count's axis | 54 / 86 | 26 / 38 | 8 / 12 |
| That residual without a slope | 53 / 108 | 24 / 39 | 9 / 11 |
| The offset from the cohort's unshifted median, along that axis | 58 / 120 | 17 / 20 | 8 / 15 |
| Any of these and three others | 68 / 340 | 27 / 46 | 15 / 30 |

No measure finds over a third of the errors. All together find half, and list 5.4% of the healthy sites. On
`motion`, no measure of a site and its blend finds more than 3 of 25 of either kind. So none was added.
48 of those 53 false alarms were on `motion` too. A limit that follows the fleet's spread has since removed them.

**Limit.** On a straight curve, a site whose labels are 2 too high and a healthy site with the offset of -2 people send the same upload.
A check lists both or neither, and every room has an offset.

**Test.** `test_shifted_labels_give_the_upload_of_a_healthy_site_with_an_offset`.
