"""Commits uploads and closes rounds."""
