"""The site SDK."""
