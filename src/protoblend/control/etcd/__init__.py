"""etcd: its client, the order that it proposes, and this aggregator's member."""
