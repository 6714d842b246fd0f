"""A site's labelled samples, and the prototypes that it publishes of them."""
