"""Adapts the count curve and the metric to unlabelled rows."""
