"""An aggregator's etcd member: its process, membership calls and write-ahead log."""
