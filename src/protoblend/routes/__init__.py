"""The state process's HTTP routes, and the OpenAPI document of the whole API."""
