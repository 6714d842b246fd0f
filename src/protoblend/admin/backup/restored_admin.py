"""Replaces a restored cluster's admin token if a source has withdrawn it."""

import time
from pathlib import Path

from msgspec.structs import replace

from protoblend.admin.errors import AdminError
from protoblend.config.cluster import DEFAULT_FILES, read_token
from protoblend.control.state import commands, sealing
from protoblend.control.state.machine import ClusterState
from protoblend.protocol.tokens import ADMIN_NAME, compute_verifier, create_operator_token
from protoblend.runtime.files import write_file


def replace_admin_token(state: ClusterState, directory: Path, old_directory: Path) -> None:
    """Do what `secrets rotate admin` does, to `state` and to the token in `directory`."""
    path, admin = directory / DEFAULT_FILES.admin_token, state.operators[ADMIN_NAME]
    old_token, token = read_token(path).encode(), create_operator_token().encode()
    if compute_verifier(old_token) != admin.verifier:
        raise AdminError(
            f"another source has withdrawn the admin token of {old_directory}, and only that token "
            f"decrypts the site keys; put it into {old_directory / path.name}, or pass the other "
            "cluster as --cluster"
        )
    # The withdrawn token decrypts the present keys, so later site tokens need another.
    keys = [*sealing.unseal_site_keys(admin, old_token), sealing.create_site_key()]
    new_admin = replace(sealing.create_operator(token, "admin", time.time()), issued_by=ADMIN_NAME)
    state.apply(
        commands.ChangeOperators(
            previous_revision=state.operators_revision,
            operators=sealing.seal_for_admins(state.operators | {ADMIN_NAME: new_admin}, keys),
            site_key_count=len(keys),
            audit=commands.AuditRecord(time.time(), ADMIN_NAME, "secrets rotate admin", ""),
        )
    )
    write_file(path, token)
