# Small clusters take a large fleet's paths

**Problem.** Cluster tests run about 40 sites, but some code runs only above thousands: gates such as the batched poller, and
the second step of every loop that works in steps. A review found nine gates that no test crossed. A search for step sizes
brought the list to about 60 constants.

| Option | Verdict |
|---|---|
| Read each constant from the environment | Rejected: test code in the product, and a switch that an operator could find |
| `setattr` after the import, in `sitecustomize` | It imports the whole node into every child. It also misses `from x import NAME`, default arguments and the modules that run as `__main__` |
| A rewritten copy of the source tree | Each copy would compile the kernel again |
| **Compile the affected modules with other values, and load that code through `sitecustomize`** | Chosen. It needs no code in the product, and fails if a constant is gone |

The same pass wraps the operand that each constant is compared with, or that it splits. A process then creates a file for each
threshold that it crosses, so a scaled run cannot pass without taking the paths. It refuses to scale a constant inside a compiled
kernel, whose cache all tests share.

Each quick fault case gets a second, scaled run through a hidden pytest parameter. So the first run keeps its name, and with it its seed.

**What is required.** `test_large_fleet.py` restarts a cluster under load, requires the thresholds to be crossed, and compares the
admin routes and the blends with those of an unscaled worker. It requires no threshold that needs a burst of requests, because
that would depend on the scheduler. Each run prints what it crossed.

**Result.** 91 scaled cases ran once each and passed, so no path was broken. The restart test alone crosses nearly every threshold
that has an observable operand, the bursts included. Two were crossed by no run: the step of the search for references after manifests
expire, and the limit of the sites that admission remembers during an overload. The latter has a unit test.

Of 20 further cases of the matrix with `FAULT_LARGE_FLEET=1`, two missed their first blends before any restart, while they ran side by side
on two cores: `3-nearly-full-leader` and `single_pass-kill-compute-segments-corrupt`. In both, the nodes' calls to each other timed out, and
each passed alone. A lack of CPU time is the likely cause. A later run had that pair on two cores, and the unscaled pair on two others as a
control. All four passed. The slowest blend of the large round took 42 s with scaling and 34 s without, so neither has much time to spare there.

**Not scaled:** limits that change an answer, such as the cap on the receipts that are scanned after a restore, and the sizes of the
reference set and of the cells, which are part of an algorithm version.
