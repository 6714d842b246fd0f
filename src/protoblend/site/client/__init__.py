"""Exchanges one site's uploads and blends with a cluster."""
