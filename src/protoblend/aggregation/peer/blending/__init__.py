"""Turns a site's nearest holders into its blend."""
