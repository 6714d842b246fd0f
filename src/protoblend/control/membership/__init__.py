"""The etcd supervisor, disk guard, rejoin and heartbeats."""
