"""Replaces the admin token and the site key of a running cluster, and removes operators."""

import dataclasses
import secrets

import msgspec

from protoblend.admin.client.api import AdminClient
from protoblend.admin.client.fleet import FleetClient
from protoblend.admin.provisioning.bundles import delete_bundle_secrets
from protoblend.config.cluster import DEFAULT_FILES, Cluster, read_token
from protoblend.protocol.admin import SiteFilter
from protoblend.protocol.errors import ErrorCode, ProblemError
from protoblend.protocol.tokens import ADMIN_NAME, create_operator_token
from protoblend.runtime.ownership import write_owned_file

_NEXT_TOKEN_FILE = f"{DEFAULT_FILES.admin_token}.next"


class OperatorRemoval(msgspec.Struct, omit_defaults=True):
    removed: str
    # Those whose valid tokens the removed operator may still have.
    site_ids: list[str]
    operators: list[str]
    join_token_ids: list[str] = []


async def rotate_admin_token(client: AdminClient) -> None:
    """Replace `admin.token` by a token that no earlier copy of the cluster directory holds.

    Each attempt saves its token first. Any of them may be committed, so all stay until a success.
    """
    cluster, token = client.cluster, create_operator_token()
    next_path = cluster.directory / _NEXT_TOKEN_FILE
    if next_path.exists():
        next_path.rename(f"{next_path}.{secrets.token_hex(8)}")
    write_owned_file(next_path, token.encode())
    saved_paths = sorted(cluster.directory.glob(f"{_NEXT_TOKEN_FILE}*"), reverse=True)
    # The new token comes last. It is the valid one if a response was lost.
    for current_token in [cluster.admin_token, *map(read_token, saved_paths)]:
        try:
            async with _create_client(cluster, current_token) as current_client:
                await current_client.set_admin_token(token)
            break
        except ProblemError as error:
            if error.code != ErrorCode.UNAUTHORIZED or current_token == token:
                raise
    write_owned_file(cluster.directory / DEFAULT_FILES.admin_token, token.encode())
    for path in saved_paths:
        path.unlink()
    delete_bundle_secrets(cluster)
    async with _create_client(cluster, token) as new_client:
        await new_client.save_registry()


def _create_client(cluster: Cluster, token: str) -> AdminClient:
    return AdminClient(dataclasses.replace(cluster, admin_token=token), uses_revisions=True)


async def rotate_site_key(client: AdminClient) -> None:
    await client.rotate_site_key()
    delete_bundle_secrets(client.cluster)


async def remove_operator(client: AdminClient, name: str) -> OperatorRemoval:
    """An admin who removes itself cannot ask afterwards, so the tokens are also listed before."""
    roles = {item.name: item.role for item in await client.list_operators()}
    if name not in roles:
        # An interrupted run may have removed the operator without naming the tokens.
        changes = [(entry.action, entry.detail) for entry in await client.list_audit_entries()]
        if ("operators remove", name) in changes:
            await client.save_registry()
            return await _find_known_tokens(client, name)
    is_admin = roles.get(name) == "admin"
    removal = await _find_known_tokens(client, name) if is_admin else OperatorRemoval(name, [], [])
    await client.remove_operator(name)
    try:
        return await _find_known_tokens(client, name) if is_admin else removal
    except ProblemError as error:
        if error.code != ErrorCode.UNAUTHORIZED:
            raise
        return removal


async def _find_known_tokens(client: AdminClient, name: str) -> OperatorRemoval:
    """Of an operator's token from before feature level 3, only the audit log has the issuer."""
    sites = await client.list_sites(SiteFilter(shown_to=name))
    issuers = {
        entry.detail.partition(" ")[0] or ADMIN_NAME: entry.operator
        for entry in await client.list_audit_entries()
        if entry.action in ("operators add", "secrets rotate admin")
    }
    operators = await client.list_operators()
    names = [item.name for item in operators if name in (*item.known_to, issuers.get(item.name))]
    try:
        join_tokens = await FleetClient(client).list_join_tokens()
    except ProblemError as error:
        # A node of 0.3.1 lacks the route, and its cluster has no join token.
        if error.code != ErrorCode.NOT_FOUND:
            raise
        join_tokens = []
    token_ids = [item.token_id for item in join_tokens if item.created_by in (name, *names)]
    return OperatorRemoval(name, [site.site_id for site in sites], names, token_ids)
