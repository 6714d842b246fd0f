"""Node and cluster settings."""
