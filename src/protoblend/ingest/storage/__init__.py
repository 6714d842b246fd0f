"""The storage process, which has a node's upload segments and replicates them."""
