"""Messages, canonical encoding, limits and error codes."""
