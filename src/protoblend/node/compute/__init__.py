"""The compute process: its entry point, and the wiring of its components."""
