"""Synthetic fleets and the scenarios that they cover."""
