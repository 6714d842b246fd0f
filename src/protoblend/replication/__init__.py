"""Quorum writes, fetch and repair between nodes."""
