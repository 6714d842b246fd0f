"""Ingest, round closing, shard scheduling and the HTTP API."""
