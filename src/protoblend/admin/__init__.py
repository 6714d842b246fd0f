"""Operator tools: the admin client, provisioning, backups and exports."""
