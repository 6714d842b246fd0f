"""The read-only dashboard: its data, and its page under `static/`."""
