"""Metrics, status, logs and the dashboard."""
