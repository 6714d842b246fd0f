"""A node: its front ends, and the state process that ingests, computes and delivers."""
