"""The front-end process and, under `routes/`, the routes that the state process serves."""
