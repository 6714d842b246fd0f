"""HTTP code of both process types: listener, inputs, responses and route declarations."""
