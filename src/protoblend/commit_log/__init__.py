"""The ordered log, its backends and the state machine that it drives."""
