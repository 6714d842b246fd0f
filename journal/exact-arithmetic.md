# Exact arithmetic

## Problem

Any node may compute any site's blend, in any batch, and the bytes must be equal (P2). Ordinary
NumPy does not give that. One 384 x 256 x 1000 float32 product gave 7 digests over 4 OpenBLAS
kernels and 3 tile heights. `np.exp` also changes with the CPU's features (design-study finding).

## Options for the all-pairs product

Rates are for one core with operands in the cache, from
`benchmarks/alternatives/integer_products.py`, as median (best) G multiply-adds/s. The machine was
an AMD EPYC (Zen 5) under heavy other load.

| Option | Exact because | Levels at dimension 256 | AVX-512 | AVX2 only |
|---|---|---|---|---|
| Float BLAS | It is not | | 36 (53) | 26 (36) |
| BLAS on integer-valued float32 | Sums stay below 2^24 | 256 | 36 (53) | 26 (36) |
| int16 with int32 sums | Sums stay below 2^31 | 2,896 | 117 (152) | 41 (67) |
| int8 with int32 sums (VNNI) | The same | 127 | 230 (287) | as int16 |

The design study chose integer-valued BLAS. Integer instructions are both faster and finer, and
they take BLAS out of the kernel altogether: no thread pool to limit, no library to trust, and the
product can run inside one call that holds no GIL. The cost is `products.py`, which emits the inner
loop as LLVM IR through Numba, with a portable fallback for other CPUs.

## How many bits

Each row is centred on its class's median and scaled by its own largest magnitude. So a huge upload
costs no other row any precision. 8-bit levels take 35% off the distance step for full uploads
(see [kernel-speed.md](kernel-speed.md)), and on ordinary fleets they cost nothing. This is the MAE
of the nearest blended prototype, on 600 sites:

| Fleet | 8 bits | 13 to 14 bits |
|---|---|---|
| `latent` | 0.8514 | 0.8515 |
| `multipath` | 0.8170 | 0.8170 |

They are not always enough. With two cohorts 250 noise deviations apart, the median error against
the float64 reference was:

| Levels | Support | Blend coordinate (noise deviation 0.2) |
|---|---|---|
| 8 bits | 25% | 0.027 |
| 14 bits | 0.3% | 0.001 |

So each space decides from its own uploads. It is quantized to 8 bits and surveyed. If rounding
error exceeds 1% of the bandwidth for more than 5% of the sampled sites, it is quantized again with
all the bits that fit. The decision depends on the uploads alone. The CPU decides only whether 8-bit
levels are stored as int8 or int16, which changes no product.

Wrong guess: I expected 8 bits to mix up cohorts in such a fleet, and first tested for that. With
8 bits forced, 99.5% of peers still came from the right cohort at a gap of 50,000 deviations. The
damage is to the weights, so `test_precision.py` checks those.

Levels decide only distances. Blends are averaged from the uploaded float32 rows.

## Everything else

| Operation | Method |
|---|---|
| Sums of floats | A fixed order, without fastmath, so LLVM neither reorders nor fuses. Vector lanes hold different outputs, or are added in a fixed tree |
| `exp` | A polynomial of x / 1024, squared ten times. Relative error 1.4e-13 up to x = 16, and 4e-4 at 400 |
| Linear systems | Gauss-Jordan without pivoting, on diagonally dominant or positive definite matrices |
| Likelihoods | Products instead of logarithms |
| Ties | A distance's top 40 bits and the site's index form one int64, so keys are unique |
| Medians | An element of the sorted values, plus 0.0 to fix the sign of zero |
| Overflow | Distances are float64, whose range holds any squared float32. Rows are summed in float32 and clamped to its range, a NaN included, whose bits would depend on the CPU |
| Masking noise | SplitMix64 in integer arithmetic, seeded by the prototype |

Subnormals are not flushed, because that would cost an operation on every value and put an absolute
scale into the rule. IEEE defines them unless a library switches on flush-to-zero. The golden round
has a space of subnormal prototypes, so that such a process fails the start-up check.

Fused multiply-add is exact too, and would take 7% to 22% off `fedapa` and nothing off `peer`. It is
not used: a CPU without it, such as a virtual machine's default model, would have to call libm for
every term.

The first golden round never widened the cutoff, so a machine that computed that step wrongly would
have passed. It now has five spaces, and `test_golden.py` checks that its digest changes with each
of the ten parameters, both widening constants, both precisions, the tag `peers_only`, the fallback
of a cold start, the cap on counts, the limit for sites with few samples and an exclusion. It takes
0.37 s instead of 0.17 s.

Numba's disk cache is a hazard too. An entry is invalidated only by the file of the cached function,
not by the files of the functions that it calls. An upgraded node could run old code. Each entry's
name therefore carries a digest of the whole package.

## Result

Each strategy gives one digest across upload order, five-way splits, tiles of 1, 7, 192 and 1,000
sites, 1, 2 and 7 threads, two OpenBLAS kernels, NumPy with and without its dispatched CPU features,
and three Numba targets (AVX-512 with VNNI, AVX2, generic x86-64). ARM has not been run.

The property test found one crash: a space in which no site was a peer, because all were tags-only
or excluded. It would have blocked that round on every node.
