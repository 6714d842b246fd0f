"""The HTTPS servers of a node: listener, authentication, routes and the OpenAPI document."""
