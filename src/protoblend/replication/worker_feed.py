"""How long an upload may take to reach a worker."""

MAX_FEED_DELAY_SECONDS = 2.0
