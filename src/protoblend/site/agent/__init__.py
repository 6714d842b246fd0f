"""The site agent: CSV rows in, counts out."""
