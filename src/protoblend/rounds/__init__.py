"""Closes rounds, and computes their blends."""
