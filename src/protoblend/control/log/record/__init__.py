"""The commit record: the aggregators' own copy of the log, which decides what takes effect."""
