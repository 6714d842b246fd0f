"""Certificates, node bundles, the local launcher and the admin client."""
