"""A site's durable state."""
