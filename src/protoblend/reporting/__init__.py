"""Read-only views of the cluster: status, gauges, the dashboard and the report."""
