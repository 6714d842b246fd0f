# Algorithm version 5: check a row against its whole cohort

## Problem

Four known cases gave wrong or short blends in small cohorts where most sites had labelled only their empty
room. Each had [several failed fixes](bugs/bug-second-search-admits-faulty-site.md), one for each search that could
admit the faulty site.

`benchmarks/accuracy/small_cohorts.py` draws such cohorts at random, each once healthy and once with a holder
whose values are off by 100 to 10,000 people. It showed that the known cases were a small part of the problem.
In version 4, 473 of 8,851 healthy sites got an error of over 30 people, including fully labelled sites whose
first search found the faulty holder.

**Cause.** The screening compares a blend's selected holders with each other. Two holders cannot tell which of
them is wrong, and the faulty one inflates the distances from which the limits come. The evidence that settles
it was unused: every site of the cohort shows where the empty room is.

## Options

Seeds 0 to 499, on which the rules were developed. Each row adds to the one above, except the second.

| Design | Blends with a gross error | Classes in the other blends |
|---|---|---|
| Version 4 | 473 | 65,418 |
| Omit a site outside its cohort's range from the searches by tags and by local scale | 292 | 66,806 |
| **Remove each row outside the range in the screening, which every search passes through** | 23 | 67,977 |
| Do not align its holder, and take no masking noise from that holder's adjacent class | 13 | 68,009 |
| **Bound the masking noise of an affected cohort by the cohort's own distances** | 0 | 68,108 |

On seeds 1,000 to 1,999, which were run once at the end, gross errors fell from 1,081 to 0 of 17,156. The classes
in blends rose from 127,420 to 132,350 with the faulty holder, and from 131,100 to 132,336 without it.

Wrong guess: that only the fallback searches were at fault, as the known cases suggested. The first design
passed all their tests, and left 62% of the gross errors. Another wrong guess: that the last 13 came from wrong
rows. They were masking noise, whose size followed a fleet scale that the faulty site had inflated.

The range is 8 times the typical distance, which was the only value tried. The undone checks of slopes had removed the healthy
holders of saturating curves, which a third of these fleets have.

**The first range removed healthy classes.** It grew with the square root of the count, halfway between a straight and a
saturated curve. Another generator drew 400 healthy fleets of up to six cohorts, 30% of them with a convex or sigmoid curve.
Where most holders had only the lowest counts, the range ended below the full holders' rows.

| Growth above a holder's classes | Healthy blends that lose a class of version 4 | Gross errors, faults of 100 or more | Faults of 30 to 100 |
|---|---|---|---|
| Version 4 | | 1,081 of 17,156 | 369 of 6,810 |
| Count to the power 0.5 | 344 | 0 | 118 |
| 0.75 | 88 | | |
| **1** | 15 | 0 | 195 |
| 1.25 | 13 | | |

So the wider range passes more moderate faults, but still fewer than version 4. Straight and saturating curves lost no class in any row.

A cohort can hold two distant groups, such as two kinds of hardware without a `hardware` tag. So only a site that
is itself well inside its range refuses rows outside one. The distant group keeps its peers.

## Partly labelled sites beside empty rooms

Two sites with the classes 0 to 2 gave each other an occupied class, so [neither searched again](bugs/bug-empty-rooms-shrink-distance-limit.md).
Now a site searches again if most of its nearest three peers hold only class 0 and its cohort has more classes.
Searching again with the old fleet scale failed, because the two sites were each other's only neighbours. The
second search therefore measures the scale without the empty rooms, and its blend counts only if it loses no class.

That blend comes from more distant peers. Among 29,196 healthy sites of the other generator, version 5 gave 677 new classes within 3
people of their curve, and 46 some that were off by 6 or more. It moved the other classes of 202 sites over 0.5 people away from the curve, and those of 66
as much nearer. These counts are from the first range.

## Tags without a room type

The median of the matching sites had a row for any class with three holders. Three rooms of other types that
shared one count were therefore near the median of eight buses that held only class 0.

Each rule ran on 2,000 random fleets with one hardware tag, a majority type and up to nine other rooms. A blend is
wrong if it is over 5 from the majority's curve.

| Rule | Wrong blends | Newly wrong | Right classes |
|---|---|---|---|
| Version 4 | 152 | | 8,713 |
| The median has only the rows that most sites hold (`ab1f91e6`) | 141 | 78 | 8,941 |
| **If most sites hold only class 0, the others are no peers** | 29 | 0 | 7,703 |
| The same on 2,000 other fleets, where version 4 has 144 and 8,903 | 26 | 0 | 7,879 |

The first rule passed the known case and only moved the errors, as [an earlier attempt](bugs/bug-second-search-admits-other-type.md)
had. The second costs such a site its occupied classes until it uploads a mean.

## Cost

Version 5 changed no site's MAE by over 0.05, among 1,968 generated sites (`deployment`, `faulty`, `six_sites`,
`uneven`, `wrong_tags` and `night`, three generators, seeds from 1,201) and 852 recorded ones. So it repairs rare
cases, and gains nothing on average. Those scenarios' faulty sites are too mild to leave a range.

CPU seconds for 4,000 typical uploads, alternately, on a busy machine: 0.89, 0.90 and 1.10 before, and 0.92, 1.44
and 0.90 after. The noise exceeds the cost, which is one more distance for each row.

## What no rule can decide

| Case | The other fleet with the same bytes | What remains |
|---|---|---|
| [A small error of a sole holder](bugs/bug-small-error-of-sole-holder-passes.md) | A feature that saturates | It reaches no other class, and the class has the support of one peer |
| [A sole holder's offset](bugs/bug-sole-holder-offset-stays.md) | A holder whose class 0 alone has another gain | Part of it is removed. Removing all raised the error on recordings |
| [A sole holder's steep first step](bugs/bug-steep-sole-holder-is-rejected.md) | A wrong class 0 | That class is left out |
| [A right tag that the mean refutes](bugs/bug-right-tag-is-overruled.md) | A wrong tag | The site gets the type of its signal, and affects no other site |

## Cohorts without a room type or without empty rooms

At first these had no range. Taking all sites without a room type for one cohort removed their gross errors, but a
majority of another kind then took a class from an unlabelled bus in the isolation property. Such a cohort is inferred,
so a second site that agrees with an outside row now refutes it. Over 31 outside sites refute it too.

Blends with a gross error, from `small_cohorts.py` with seeds from 0. No healthy fleet lost a class in any row.

| Fleets | Change | Before | After |
|---|---|---|---|
| `--no-tags`, 300 | Sites without a room type have a range | 93 of 5,324 | 0 |
| `--empty-counts 0`, 500 | The median of the lowest classes replaces the empty room | 127 of 2,527 | 62 |
| The same | Two peers that are over 32 steps apart serve no site without labels | 62 | 4 |
| `--empty-counts 1 2`, 500 | The first two, against version 4 | 166 of 3,288 | 0 |

A class below that median is checked against its holder's lowest one. What is left is a sole holder's wrong lowest class, or a
wrong class when no other site has a step. A signal that saturates sends the same bytes. With `--empty-counts 0 1`, 3 of 300 fleets had such an error.

On 7,740 generated sites, half of them without tags, these rules and the [links between remote sites](bugs/bug-cells-miss-small-cohorts.md) changed 2 blends.

## Rare classes in a sampled reference set

The sketch said nothing about a site's classes, so the sample missed the only holder of a class. The whole class mask needs 21
of its 64 bits, which only the shape could give up. The highest class needs 5, which the hash of the rows gives up. A round's
version is fixed before its first upload, and a change of version forgets the latest uploads, so each round has one layout.

A tenth of the set now alternates between the groups of one stratum and highest class, smallest group first. With 600 of 3,000
`deployment` sites as references, the MAE of 200 sites went from 0.811 to 0.800 (`latent`), from 0.986 to 0.998 (`multipath`)
and from 1.996 to 2.002 (`motion`). A rare class below its holders' highest can still be missed.
