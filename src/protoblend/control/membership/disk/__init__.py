"""A data directory's identity and progress, and the guard that judges them."""
