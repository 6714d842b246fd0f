"""Takes uploads from the dispatcher, and commits them in batches."""
