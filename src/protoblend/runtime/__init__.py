"""General utilities: tasks, hedged calls and atomic files."""
