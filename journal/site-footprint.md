# A site's memory and CPU

Superseded in one point: only the agent, not `Site`, now sets `M_ARENA_MAX`. A program with 512
features peaks at 107 MB without it, and at 91 MB with `MALLOC_ARENA_MAX=1`.

## Problem

The budget is 100 MB resident and 1 s of one core a round at 512 features. With the adapting model an
agent peaked at 138 MB, and a file of 20,000 rows of 512 features took 28.6 CPU-s, against about 10 for
version 0.1. Every figure below comes from a machine with 20 to 100 runnable processes on 32 cores,
where equal runs differ by up to a factor of 1.7. Figures of single changes are single runs.

## Roofline

An adaptation to 512 rows of 512 features estimates four metrics. Each needs a scatter (134 Mflop)
and an inverse Cholesky factor (156 Mflop). With the logits that is about 1.5 Gflop, or 35 ms at
45 Gflop/s. It took 370 ms, and takes about 90. At 64 features the arithmetic is under 3 ms, and an
adaptation takes 15 to 25 ms in several thousand NumPy calls. Only compiled code would close that gap, and
a site has no compiler among its dependencies.

## CPU

Profile of 2,100 samples and 3,000 counted rows of 512 features (27 fits), in CPU seconds:

| Change | Before | After |
|---|---|---|
| Summarize the samples once, and rescale that summary for each scaler | 5.9 | under 0.1 |
| Screen the samples for corrupt values once | 3.2 | 0.1 |
| Shifted means keep their discriminants | 2.0 | 0.24 |
| Noise variances from the loaded metric, without the covariance; factor and invert in place | 1.9 | 1.0 |
| Quantiles by sorting contiguous columns | 0.7 | 0.1 |
| Scatter of residuals in float32 | 0.46 | 0.24 |
| All of these, without the profiler | 14.4 | 2.8 |

The summary uses coordinates that depend on the samples alone, so a count does not depend on which
fit came first. A sample beyond 30 deviations of the present scaler falls back to the direct sum.

Later, measured together: the offset's variance once for each metric, logits in column-major order and
no subnormal probabilities took 3.8 s to 2.3 at 512 features, and gained nothing at 64. The fit without
blends is now kept, so `evaluate` does 14 adaptations for each site instead of 20. An upload no longer
discards a fit that lacks only a few samples; that was not timed by itself.

Counts on generated rows were identical before and after. On Wi-CaL, no split's MAE changed by more
than 0.01 in any of three comparisons.

| Agent, CPU seconds (median and range of 3, alternating) | Now | Version 0.1 |
|---|---|---|
| 10 rows of 64 | 1.03 (0.93 to 1.17) | 1.15 (0.98 to 1.16) |
| 100,000 rows of 64 | 7.7 (7.7 to 8.0) | 8.2 (8.1 to 8.2) |
| 20,000 rows of 512 | 8.2 (7.3 to 8.3) | 10.3 (9.6 to 11.1) |
| 5,000 rows of 256, labels first | 3.2 (2.8 to 3.3) | 2.5 (2.2 to 2.5) |
| The same, interleaved | 7.7 (6.6 to 7.8) | 40.6 (39.8 to 41.9) |

The aim of twice the speed of version 0.1 is missed except for interleaved labels. Fewer refreshes
would help most, since a stream's first 1,024 rows cause 24 fits, but would delay adaptation. They
were not tried.

A round with a blend and 3 new labels takes the model alone 0.55 to 0.75 s at 512 features: two
adaptations for the validation, two for the classifier and one fit without adaptation. A refresh after
new labels repeats all five. With 600 counted rows, whole processes took 1.0 to 2.5 s a round, so that
budget is missed on this machine. Keeping the validation across a refresh is the next step.

`evaluate` on 4,000 sites of the `motion` generator, whose rows are streamed, went from 1,614 to 1,342
CPU-s. On 400 `latent` sites it takes 45 CPU-s, and version 0.1 takes 40.

## Memory

A hook on every function return logged the stack at each rise of the peak, with `mallinfo2`. That
showed where the peak came from; `tracemalloc` sees neither free blocks nor library pages.

| Change, in order | Peak of an agent |
|---|---|
| The CPU changes above, on a file | 138 to 118 MB |
| Saves stream their records; a window is copied once for each change; the encoder's record is compressed; no cluster commands are imported | 120 MB, now with blends from peers |
| One glibc arena; one metric at a time; kernels of the calibration built once; float32 residuals; no decoding matrix for the identity | 102 MB |
| The identity encodes without a product; a shorter input queue | 98 to 100 MB |
| The empty room is searched in batches | 98 MB |

- At 120 MB, 25 MB were free blocks, which fell to about 5 with one arena. `malloc_trim` alone had
  left them. `Site` therefore sets `M_ARENA_MAX`, although that affects the program around it.
- A wrong guess: Pydantic (about 8 MB) seemed to come from the cluster commands. Typer imports it.
  `protoblend-site` uses an older Typer, and `Site` needs none: it peaks at 89 MB.
- One corrected label or one time out of order made a second copy of the window. Fits now index it.
- A float32 Cholesky factor was rejected without a trial: fleet deviations on a feature without noise
  can give a condition number of 1e9.
