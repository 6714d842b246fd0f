"""What a state retains on disk: manifests, checkpoints, their repair and their deletion."""
