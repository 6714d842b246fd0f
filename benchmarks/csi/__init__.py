"""Measurements of `protoblend.site.csi`. docs/csi.md has the commands and the results."""
