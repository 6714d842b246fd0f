"""Who may call a node: authentication, and the issuing of tokens."""
