# One feature set for all hardware

**Problem.** In an earlier prototype, plain amplitudes told 0 from 1 person on another day no better than
chance, and 15 semivariance features erred in 12% of the rows. We kept their definitions: on a WiCount
recording, our values differ from the prototype's by at most 0.015 on average.

## Cost

The prototype processed each packet in all four windows that contain it. Now a packet is normalized,
screened and binned once, in its step of 2 s, and a window joins four steps. The extractor takes 6 to 10
microseconds a packet on real captures of about 100 packets a second, and parsing 10 to 21. A step has a
fixed cost, so the total exceeds 50 microseconds only at 25 packets a second: up to 67 for six antenna
pairs on a busy machine, which is 0.2% of a core. Two later runs of the same code gave at most 50 and 40.

## Two transmitters

With two transmitters of nearly the same rate, the busiest one changed back and forth. Each change cost
rows, and moved the count to another channel without notice. Another transmitter now needs 1.25 times the
activity, and a change is logged.

## Too few packets

At 15 packets a second the prototype's error doubled, because the baseline at lag 1 then holds motion. A
minimum rate would also refuse a fast stream with heavy loss, which works. So a window is refused if the
packets in adjacent bins are over 56 ms apart on average, or if any lag has fewer than 24 pairs.

## Presence without labels

With the 15 features, the site model got presence wrong in 12.6% of the rows, as a mean of seven rooms. In
WiCount it counted 20% to 50% of the occupied rows as 0, where the nearest of the peers' two class means
made no error. The model assumes that features have an unknown offset and scale, and fits the peers' curve
to the range of a site's rows. These features are absolute.

Four saturating copies of the motion levels make the first person's step dominate that fit. The share of
wrong rows in the four rooms that we selected with, over four orders of the recordings:

| Features | WiCount | walk_room1 | bedroom | hobby_room | WiCount MAE, 10 labels, 30 seeds |
|---|---|---|---|---|---|
| The 15 | 56% | 49% | 17% | 1.1% | 0.37 |
| **With four saturating ones** | 0.5% | 20% | 6.7% | 0.9% | 0.42 |
| With two of them | 0.7% | 20% | 9.2% | 0.5% | 0.41 |
| With four clipped ramps | 12% | 19% | 8.5% | 0.3% | 0.41 |

In smaller runs, gating all features by motion, keeping only the nine levels, a flatter curve and a lower
level were each worse in some room. Leaving out the factor `motion_share` was slightly better in these
rooms, but one weak link's noise alone reaches the level of 0.16. We chose that level and factor after
seeing the median features of every room, so the other three rooms are not fully unseen.

The cost is 0.02 to 0.05 of MAE on labelled WiCount, which takes the benchmark from 0.35 to 0.37 and so
misses the target of 0.35. Without labels, WiCount fell from 1.02 to 0.51. We preferred that, because most
sites start without labels. The real fix is a model that can be told that features are absolute.

In walk_room1, 10 of the 40 recordings of "no activity" show as much motion as its walks. We did not
relabel or drop them.

**Unchecked:** no real recording here has several antennas and labels, or more than three people. Doppler
bands and antenna ratios remain untried, since only our own simulator could have judged them.
