"""Synthetic fleets, the load driver and the history checker."""
