"""The state machine that the commit log drives. No I/O or clock."""
