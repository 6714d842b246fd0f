"""Uploads in, blends out. No I/O, clock or randomness."""
