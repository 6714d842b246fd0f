# The explanation of a `fedapa` blend depended on the CPU

**Found by** an independent test of blends. Its weights differed between CPU targets. The blends did
not.

**Cause.** It used NumPy's `exp`.

**Fix.** It uses the kernel's `compute_decay`, and a sum in a fixed order.

**Test.** `test_cpu_features` in `tests/unit/aggregation/test_determinism.py`.
