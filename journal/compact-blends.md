# Compact blends

## Problem

A site received 4.0 MB a day at dimension 256: in each round, 21.5 KB of float32 rows and 5.1 KB of
fleet deviations. An earlier prototype found that uint8 rows change the MAE by 0.02%.

## Rows

One minimum and one step for each dimension, and a byte for each value, make 7.4 KB. One class with a
huge magnitude would flatten all the others, which a site can otherwise screen out. So a blend stays
float32 unless half of its adjacent classes differ by two levels on average.

## When to send the deviations

A blend must follow from the round, so the upload has to say what the site holds. But a changed upload
is stored again, and an unchanged one is not.

| Option | Why not |
|---|---|
| The tag holds a digest of the deviations | They change with any of 64 uploads, so the tag would change in most rounds |
| The tag holds the round in which they came | Each renewal changes the upload |
| The tag holds `settings_digest` | Each withdrawal would change every upload |
| Send them periodically, with no state | A new site waits for them, and a young fleet keeps those of four sites |

These were reasoned through, not built. The chosen key changes only when the deviations' sample
doubles, which ends at 64 sites. Sites then take turns every sixth round, and all get new ones in the
round of a withdrawal. A site that misses that round, or sees a parameter change, counts without
deviations for one round and asks again.

## Result

`benchmarks/agent.py --sections traffic --rounds 12 --round-seconds 10` measured 1.39 MB received a
day, TLS included. Sent bytes stayed at 0.2 to 0.5 MB.
