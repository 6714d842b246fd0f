"""The state process's side of its front ends: their processes, channels and calls."""
