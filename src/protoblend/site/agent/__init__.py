"""The site agent, which reads CSV rows and prints counts."""
