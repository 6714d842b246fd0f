"""The commit log's interface, the commit record and the log of a one-node cluster."""
