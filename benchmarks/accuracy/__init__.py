"""Counting error with and without sharing. Run `python -m benchmarks.accuracy --help`."""
