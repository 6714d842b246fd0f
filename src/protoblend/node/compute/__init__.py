"""Computes the blends of closed rounds."""
