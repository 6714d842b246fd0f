# Comparing only like packets

**Problem.** The features are differences between packets, so two static channels in one window look like
motion. Independent tests showed that with 20 MHz frames on an 80 MHz channel, two transmitters in an Intel
log, two Nexmon receivers, a C6's frame formats and a router that switches its antenna. Each earlier case had
been fixed by adding a field to a packet's layout. Three of these five have no such field.

## What the tools' sources say

| Format | Finding |
|---|---|
| Nexmon (`src/csi_extractor.c`) | The chanspec is the receiver's. On every chip, three words are overwritten with the PHY's status, from index 28 at 20 MHz and else from 0. That status has the frame's width, but it is a copy from the last ordinary frame, and older firmware lacks it, so we do not use it. Guard subcarriers are arbitrary |
| esp-csi | The C5 and C6 print the frame format in the column that was `rx_state`. esp-radar has two more columns, and can print Base64. Gain compensation multiplies each byte, also where two bytes are one 12-bit value (esp-idf issue 18982). Below a gain of 1, the high byte 1 becomes 0, so such a packet cannot be decoded |
| ESP32-CSI-Tool | A `double` is printed with six digits, and so with an exponent from 11.6 days on |
| Intel (`netlink/iwl_structs.h`) | Eight more record codes exist. In csiread's sample, a frame precedes each of the 2,998 CSI records, so we take the transmitter from it |
| Atheros (`recvCSI/main.c`) | Each frame is logged, with or without CSI |
| FeitCSI | The rate flags name antennas, STBC, beamforming and the frame type. Raw 160 MHz records have padding |

## Sources without a field

`sources.py` clusters the packets of each step by single linkage. Two packets are linked if their distance
is within twice the distance of each to its third neighbour, so the scale follows noise and motion. Each
cluster then continues a source whose last packet it can have moved from. A window uses one source. The
clusters also replace the old rule for single outliers.

We multiplied part of a capture's packets by a smooth shape that differs by 15%, and took the mean of
`motion_320ms`. One walking person gives 0.22 to 0.39.

| WiCount's empty room | 0.4.0 | Now |
|---|---|---|
| One source | 0.08 | 0.08 |
| A second one in bursts of 0.3 s | 0.26 | 0.09 |
| Alternating packets, with pauses | 0.17 | 0.09 |
| A switch every 5 s | 0.16 | 0.08 |
| A switch every 1.1 s | 0.24 | `mixed_sources` |
| Random values in 10% of the packets | 0.12 | 0.08 |
| In 30% | 0.18 | 0.08 |
| 20% in runs of five, shifted from a random subcarrier on | 0.25 | 0.15 |

At a difference of 7% the result was 0.09 to 0.13, and some windows were not split.

**False splits.** On 68 unchanged recordings of seven rooms, no row lost its features, and a room's mean moved
by at most 0.003. With every fourth packet, the mean of a moving person fell by up to 0.010. With packets
in only half of each 0.5 s, where 0.4.0 was near its limit too, up to 6% of a room's rows got a status.

The mean error of presence in those rooms fell from 8.0% to 6.5%. The still score flags 47% of the empty rows of
two rooms, against 42% before, and the same 72% of a still person's.

**Cost.** In three alternating runs of `benchmarks.csi.cost`'s timing on an AMD EPYC, the best microseconds for each
packet follow, as 0.4.0 and now. Single runs were up to 90% slower on either side, so no difference is resolved.
Clustering adds about 2 microseconds at 100 packets a second, and measuring each binary header only once saves as much.

| Packets a second | ESP32 | Nexmon | Intel | Atheros | FeitCSI |
|---|---|---|---|---|---|
| 100 | 25, 25 | 18, 16 | 23, 22 | 25, 23 | 20, 20 |
| 25 | 42, 41 | 30, 31 | 43, 43 | 44, 44 | 42, 45 |

**What failed.**

- A cluster continued a source if either side of the gap moved fast enough. Damaged packets form a cluster
  that seems to move without bound, and it captured the real source: 10% damage gave up to 0.35, against 0.14
  before. Requiring both sides cost up to 12% of the rows of bursty traffic. The faster side now counts up to
  a limit, and of overlapping clusters only the nearest can continue a source.
- With that limit at 4, a noisy packet at the edge of a step split 3 of 36 quiet recordings, which then lacked a
  still score for a while. It is now 10.
- Dropping a packet whose radius is far above that of any nearby packet also dropped the start of each
  movement: at 25 packets a second, a room's mean fell by 0.013. The packet must now stand out on both sides.
- Always choosing the nearest source spread the bursts of one moving source over two, after a single false
  split. The latest source now comes first.

**Not tried.** A threshold on a band's level would find narrow frames, but in CSIKit's samples an empty band has
up to 0.09 of the strongest, and an occupied one 0.25. Pooling the pairs of all sources would give a count
where there is now a status, but would mix in a neighbour's motion.

**Left.** With people in the room, sources that differ by less than the motion stay together. A difference of
40% in bursts raised WiCount's one person from 0.34 to 0.39, about the level of two. No public capture with
labelled sources was found, so all mixtures are synthetic. The 12-bit decoding follows Espressif's description
and has seen no real capture.

## People who pause

The limit of 10 on the faster side of a gap [split a source wherever motion started or stopped](bugs/bug-pausing-person-is-split-into-sources.md).
The recordings had not shown it, probably because their receivers are noisy and their people never stop entirely.

The limit stood in for a question that the code did not ask: is the faster side motion or damage? `_detect_motion` now asks it of a cluster that
continues no source. Motion is correlated between adjacent subcarriers. It is also smooth in time, or else lasts 0.6 s. Such a cluster
joins the nearest source within twice its own range, and a still cluster joins a moving source in the same way.

We drew 30 simulated captures of 26 s for each case: 20 to 200 packets a second, noise of 0.1% to 3%, 1 to 3 people, and walks of 0.3 to 3 s between pauses of 0.5 to 5 s.
A row is lost if it has no features, or if its `motion_320ms` is a quarter below that of the first source's undamaged packets without any splitting.

| Lost rows | Before | Now |
|---|---|---|
| Abrupt stops | 20% | 1% |
| Gradual stops | 5% | 0% |
| Each person pauses at other times | 12% | 0% |
| Motion that is 2.5 times as fast | 51% | 6% |
| A person's paths vanish in a pause | 83% | 4% |
| A second source in every other packet | 26% | 0% |
| A second source in bursts | 26% | 2% |
| Random damage in 15% of the packets, singly or in runs of five | 32%, 29% | 9%, 7% |

Most of the remaining rows have walks of 0.3 s, or damage or a second source that hides a part of the walk.

In empty rooms with a second source, a neighbour's motion, or random damage in 15% of the packets, no more rows showed motion than before.
One case is worse. With runs of five packets that are each shifted from another subcarrier on, 4% of the rows show motion, against none, at 20 to 25 packets a second.
Such damage is smooth over the subcarriers.

On the public recordings, no row lost its features, and `motion_320ms` changed by over 0.01 in 13 of 12,279 rows.

| What failed | Result |
|---|---|
| Smoothness in time alone | Motion that is too fast for the packet rate looks like damage: 10% of those rows were lost |
| Also any run of 0.5 s | With damage in runs of 1 s, 73% of an empty room's rows showed motion, against 4%. The test of the subcarriers removed that |
| Runs of 0.4 s instead of 0.6 s | 3% of the fast rows were lost, but shifted packets gave motion in 7% |
| Never starting a source from an undecided cluster | After the noise rose twentyfold, no row had a count again. Such a cluster is now left out only within 0.6 s of its source |

Choosing the source with the most motion was not tried, because damage or a neighbour would win.

The error of presence without labels is unstable. With the same model, it was 8.4% before this change and 6.6% after it, although so few rows
changed. We therefore claim no gain.
