# A case of every fault test file in CI

Eight files in `tests/faults/` had no default case. Each now has one, with its id, and so its seed,
unchanged. Running them showed four problems. The times are single runs on a shared 32-core AMD EPYC;
2 cores means `taskset`.

| Problem | Change | Before | After |
|---|---|---|---|
| Rounds close on a timer, so two fault tests overload 2 cores | With two workers, one runs every fault test | Retention 88 s and workers 89 s, side by side | 44 s and 39 s, beside unit tests |
| Four nodes of the released version each compiled its kernels | `scripts/test` compiles them once | On 2 cores, no blend after 2 minutes | The upgrade test passes in 160 s |
| The simulator reported a round only after it had downloaded the previous manifest, which took 3.4 s on lossy links against 2 s rounds. The test spent its 64 s limit on that backlog | Download in the background, four at a time | Lossy links 214 s | 72 s and 81 s |
| `test_stale_read_is_caught` failed once. It waited for every site's blend while the defect was active, but a plain site whose three requests cycled through the three nodes always got the round from the defective one | End the defect once the history holds an older blend after a newer one. The assertion is the same | A timeout in one of three runs | 13 of 13 passed |

With the third change and 12 workers instead of 8, a run from a fresh clone fell from 491 s to 329 s.
The two were not timed separately. A whole run on 2 cores was not timed; every file passed there in
partial runs.

## The 8-bit reference test

It had been loosened because it sat on its threshold. Over six seeds, rounding errors change the trend
variance of 2 to 8 of 600 sites, always where two costs differ by under 0.09. With the kernel's choice,
the 99th percentile of the error is 0.026 to 0.028 for every seed, against a limit of 0.04, so the kernel
is right. Without it, four of the six seeds exceed the limit. The test's own seed gives 0.028, so its
former limits are restored. If a change to the rule fails it, compare those costs first.
