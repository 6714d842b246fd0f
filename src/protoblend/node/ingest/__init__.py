"""Takes uploads to receipts, and closes rounds."""
