"""One parser for each capture format. `simulation.csi.writers` shares their layouts."""
