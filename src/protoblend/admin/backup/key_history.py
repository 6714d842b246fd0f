"""What the sources of a restore record about the server certificates that must not return."""

import contextlib
import itertools
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import NamedTuple

from protoblend.admin.backup.later_registry import LaterRegistry
from protoblend.admin.backup.withdrawn_tokens import list_own_entries
from protoblend.admin.errors import AdminError
from protoblend.admin.provisioning import certificates
from protoblend.admin.provisioning.installation import TRUSTED_CERTIFICATES_FILE
from protoblend.config.cluster import DEFAULT_FILES
from protoblend.config.generations import list_dns_names
from protoblend.control.state.commands import AuditRecord
from protoblend.protocol.certificates import parse_withdrawal_names


class KeyHistory(NamedTuple):
    # The latest key epoch that a rotation has reserved, or 0. Earlier certificates are replaced.
    cutoff_time: int
    # Of the certificates and keys that a rotation has withdrawn for good.
    withdrawn_fingerprints: set[str]
    # Of those that an installation has replaced on some node. It may have been installed again.
    replaced_fingerprints: set[str]
    # For each source and node name, the fingerprints of the last installation. They are empty
    # if a node of 0.4.0 has recorded it.
    installations: list[dict[str, list[str]]]

    def list_replaced_fingerprints(self, node_name: str, known_fingerprints: set[str]) -> set[str]:
        """Return those that the commit logs show as replaced on the node.

        `known_fingerprints` are the replacements that the directory with the node's bundle has
        made itself. If its bundle has one of those, the directory has installed it since.
        """
        installed = [set(item[node_name]) for item in self.installations if node_name in item]
        if installed and all(installed):
            return self.replaced_fingerprints - set.intersection(*installed)
        return self.replaced_fingerprints - known_fingerprints


def read_key_history(later: LaterRegistry, directories: Sequence[Path]) -> KeyHistory:
    """`directories` are the cluster directories, whose CA files also list withdrawn keys."""
    records = later.key_records
    withdrawn_fingerprints = {key for item in records for key in item.withdrawn_fingerprints}
    names = DEFAULT_FILES.ca_certificate, TRUSTED_CERTIFICATES_FILE
    for directory, name in itertools.product(directories, names):
        with contextlib.suppress(AdminError, OSError):
            for certificate in certificates.load_certificates(directory / name):
                withdrawn_fingerprints.update(parse_withdrawal_names(list_dns_names(certificate)))
    audit_logs = [later.registry.audit_log]
    audit_logs += (list_own_entries(item.registry, later.registry) for item in later.others)
    return KeyHistory(
        max(item.epoch.start_time for item in records),
        withdrawn_fingerprints,
        {key for item in records for key in item.replaced_fingerprints},
        list(map(_find_last_installations, audit_logs)),
    )


def _find_last_installations(audit_log: Iterable[AuditRecord]) -> dict[str, list[str]]:
    details = (item.detail.split() for item in audit_log if item.action == "certificates install")
    return {words[0]: words[1:] for words in details if words}
