"""Counting error with and without sharing. Run `python -m benchmarks.accuracy --help`."""

import os

# A random secret would give each run other masks, and so other results.
os.environ.setdefault("PROTOBLEND_MASK_SECRET", "benchmarks")
