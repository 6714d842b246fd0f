"""Confirms log entries with a majority, and applies them to this node's state."""
