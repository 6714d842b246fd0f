"""Prototype exchange for WiFi occupancy counters."""
