"""Commits uploads."""
