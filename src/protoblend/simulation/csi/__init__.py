"""Simulated captures of raw CSI, in each supported wire format."""
