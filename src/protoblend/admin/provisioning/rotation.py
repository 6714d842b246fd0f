"""Replaces the admin token and the site key of a running cluster."""

import dataclasses

from protoblend.admin.client.api import AdminClient
from protoblend.admin.provisioning.bundles import delete_bundle_secrets
from protoblend.config.cluster import DEFAULT_FILES, read_token
from protoblend.protocol.errors import ErrorCode, ProblemError
from protoblend.protocol.tokens import create_operator_token
from protoblend.runtime.files import write_file

_NEXT_TOKEN_FILE = f"{DEFAULT_FILES.admin_token}.next"


async def rotate_admin_token(client: AdminClient) -> None:
    """Replace `admin.token`. The new token is saved first, so a retry resumes the rotation."""
    cluster = client.cluster
    next_path = cluster.directory / _NEXT_TOKEN_FILE
    if not next_path.exists():
        write_file(next_path, create_operator_token().encode())
    token = read_token(next_path)
    async with AdminClient(dataclasses.replace(cluster, admin_token=token)) as new_client:
        try:
            await client.set_admin_token(token)
        except ProblemError as error:
            # An earlier attempt may have been committed, in which case the new token works.
            if error.code != ErrorCode.UNAUTHORIZED:
                raise
            await new_client.list_operators()
        write_file(cluster.directory / DEFAULT_FILES.admin_token, token.encode())
        next_path.unlink()
        delete_bundle_secrets(cluster)
        await new_client.save_registry()


async def rotate_site_key(client: AdminClient) -> None:
    await client.rotate_site_key()
    delete_bundle_secrets(client.cluster)
