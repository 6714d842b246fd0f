"""The published strategies `fedapa` and `fedproto`."""
