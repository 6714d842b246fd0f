"""The state process, which holds all cluster state and no site connection."""
