# When two labelled rows are one sample

## Problem

A repeated sample must change nothing, and another label must correct it. But rows of a few integers
are also equal by chance, or because the sensor is stuck.

## Options

| Identity of a coarse row | Result |
|---|---|
| Its values, as in 0.3.0 | [1,800 labelled rows gave 514 samples](bugs/bug-equal-rows-lose-labels.md) |
| Its values and its time | [A dead sensor evicted 600 of 600 samples](bugs/bug-dead-sensor-evicts-labels.md), and [30 of 30 corrections failed](bugs/bug-integer-rows-ignore-correction.md) |
| **Its values, unless the times contradict** | Chosen |

## Rules

- A row without a time matches every retained sample with its values, and the reverse.
- With 6 or more features, that also holds after eviction. A time that is rounded to a minute, second
  or millisecond then matches a retained sample too.
- A run of equal rows gives 3 samples, or 30 with under 6 features. Later rows
  enter only the log of digests, so a replay ignores them too. Its rows with label 0 have their own limit.
- A flat sample is kept but not used if it is far from the other samples of every class, unless it
  has label 0 and over four fifths of that class are flat.

The high bits of a digest depend only on the values. So the log shows a run, and finds a row without
its time. The window's last samples could not: what it has evicted depends on where a call ends.
The thresholds are estimates, and were not tuned.

## Limits

See [replays with shifted times](bugs/bug-shifted-replay-adds-samples.md) and
[blocks with equal rows](bugs/bug-equal-rows-reveal-single-samples.md).
