# What a node does between its start and its first blends

In progress: the figures follow.
