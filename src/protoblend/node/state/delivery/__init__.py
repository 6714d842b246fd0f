"""Delivers blends to sites."""
