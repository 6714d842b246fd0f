"""Segments and the blend cache on local disk."""
