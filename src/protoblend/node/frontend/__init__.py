"""The front-end process, which holds the connections of the sites."""
