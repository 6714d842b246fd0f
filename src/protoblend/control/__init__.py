"""The state machine, its log, etcd and membership."""
