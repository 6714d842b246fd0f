"""The count curve and the metric that a site's samples and blends give."""
