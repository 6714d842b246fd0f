"""A copy of the registry in the cluster directory, for a restore after every disk is lost."""

import msgspec

from protoblend.admin.errors import AdminError
from protoblend.config.cluster import Cluster
from protoblend.control.state.key_record import KeyRecord
from protoblend.control.state.registry import Registry
from protoblend.control.state.revisions import ChangeRevisions
from protoblend.control.state.snapshots import decode_registry
from protoblend.control.state.spaces import SpaceDefinitions
from protoblend.runtime.ownership import write_owned_file

REGISTRY_FILE = "registry.snapshot"


class SavedRegistry(Registry):
    format_version: int = 1
    # By log index. Disks without the newest of them are old copies.
    checkpoint_digests: dict[int, bytes] = msgspec.field(default_factory=dict)
    # A file of 0.4.0 or earlier has none of the following fields.
    cluster_id: str | None = None
    key_record: KeyRecord = KeyRecord()
    space_definitions: SpaceDefinitions | None = None
    change_revisions: ChangeRevisions | None = None


def save_registry(cluster: Cluster, snapshot: bytes) -> None:
    """Save the registry of the encoded `ClusterState`, whose format version it keeps."""
    fields = msgspec.msgpack.decode(snapshot, type=dict[str, msgspec.Raw])
    saved = {name: fields[name] for name in SavedRegistry.__struct_fields__ if name in fields}
    content = msgspec.msgpack.encode({**saved, "cluster_id": cluster.config.cluster_id})
    write_owned_file(cluster.directory / REGISTRY_FILE, content)


def load_saved_registry(cluster: Cluster) -> SavedRegistry | None:
    """Return the registry as of the last change of credentials that was made from the directory.

    After a restore, a directory with the new `cluster.toml` has the old cluster's file at first.
    """
    path = cluster.directory / REGISTRY_FILE
    if not path.exists():
        return None
    try:
        registry = decode_registry(path.read_bytes(), SavedRegistry)
    except ValueError as error:
        raise AdminError(f"cannot read {path}: {error}") from None
    return registry if registry.cluster_id in (None, cluster.config.cluster_id) else None
