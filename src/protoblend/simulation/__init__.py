"""Synthetic fleets, evaluation, the load driver and the history checker."""
