"""Finds each site's nearest holders of each class."""
