"""What the processes of a node share: their channel, messages and process settings."""
