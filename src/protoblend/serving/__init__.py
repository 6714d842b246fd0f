"""What ingest, delivery and the routes share: HTTP, IPC, authentication and metrics."""
