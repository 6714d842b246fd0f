"""The `peer` strategy."""
