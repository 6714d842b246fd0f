"""Records of what clients sent and received, and their check against the promises."""
