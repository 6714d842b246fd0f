"""Receipts a second during and after a burst above the capacity of a CPU, a link or a disk."""
