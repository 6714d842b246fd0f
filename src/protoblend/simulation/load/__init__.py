"""The load driver: simulated sites on real connections to a running cluster."""
