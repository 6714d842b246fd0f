"""Turns fitted curves into counts, intervals and statuses."""
