"""The entry point of the storage process."""
