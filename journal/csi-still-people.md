# People who keep still

**Problem.** Buses, classrooms and hotels mostly hold still people. An earlier prototype counted one as 0
in 96% of the rows. The target was an AUC of 0.85 against the empty room, in rooms not used for tuning.
**We reached 0.75.**

The data is that of espectre. We tuned on its bedroom and hobby room (42 still and 10 empty recordings),
froze the score, and then ran the living room and the vacation home once (8 and 10). Each recording has
the same weight. With so few recordings, a difference of 0.05 means little.

| Trial | AUC in the tuning rooms |
|---|---|
| Power at 0.15 to 0.5 Hz over that above 1 Hz, windows of 16 to 64 s | 0.53 to 0.57 |
| The same after whitening with the noise covariance | 0.61 to 0.66 |
| The largest eigenvalue at 0.19 to 0.34 Hz over those of higher bands, 96 s | 0.72 |
| The same with sanitized phases beside the amplitudes | 0.73 |
| The strongest slow motion of the last 96 s | 0.66 |
| Drift: the variance of 8 s means over the change in 2 s, in 48 s and in 96 s | 0.77, 0.82 |
| **Drift times the eigenvalue ratio, 96 s** | 0.84, and 0.86 as built |
| Distance from the same device's empty channel, mostly of another day | Unusable: 0.04 to 0.31 for a still person, and 0.11 for the one pair of empty recordings |

We expected breathing to decide it. A peak at 0.25 Hz is plain in about a third of the still recordings
that we plotted, absent in many, and present in some empty rooms. Slow drift separates better. Drift
alone would miss a strong breather, whose change in 2 s is large; the product does not.

In the held-out rooms the AUC is 0.82 within each, and 0.75 together, because the score's level depends on
the room. At the threshold of 0.7, it flags 72% of the still rows and 42% of the empty ones.

A later search in the tuning rooms found nothing above 0.86, so the held-out rooms were not run again:

| Trial | AUC in the tuning rooms |
|---|---|
| The first, second and third eigenvalue of the drift, since a receiver's own drift should have one | 0.82, 0.79, 0.72 |
| The drift without its linear trend | 0.80 |
| The drift without whitening, and of the differences between subcarriers | 0.79, 0.61 |
| The largest change in 2 s over the median, for short movements | 0.66 |
| The score times the size of the drift | 0.86 |

## What the product does with it

As a feature or a count, the score would turn 42% of the empty rows into a person, and delay counts by
96 s. So it selects only a status. A count of 0 from CSI is never `ok`, and its interval always reaches 1.

Holding a count until motion shows an exit could not be measured: no recording here has an exit, and one
link cannot tell leaving from sitting down. The held count therefore only raises the interval, until 96 s
without motion have a score below the threshold.

Next would be a threshold for each site, from its labelled empty periods, and recordings of several
seated people, whose signs should be stronger than those of one.
