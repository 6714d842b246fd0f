"""A copy of the registry in the cluster directory, for a restore after every disk is lost."""

from pathlib import Path

import msgspec

from protoblend.admin.errors import AdminError
from protoblend.control.state.registry import Registry
from protoblend.control.state.snapshots import decode_registry
from protoblend.runtime.ownership import write_owned_file

REGISTRY_FILE = "registry.snapshot"


class SavedRegistry(Registry):
    format_version: int = 1
    # By log index. Disks without the newest of them are old copies.
    checkpoint_digests: dict[int, bytes] = msgspec.field(default_factory=dict)


def save_registry(directory: Path, snapshot: bytes) -> None:
    """Save the registry of the encoded `ClusterState`, whose format version it keeps."""
    fields = msgspec.msgpack.decode(snapshot, type=dict[str, msgspec.Raw])
    saved = {name: fields[name] for name in SavedRegistry.__struct_fields__ if name in fields}
    write_owned_file(directory / REGISTRY_FILE, msgspec.msgpack.encode(saved))


def load_saved_registry(directory: Path) -> SavedRegistry | None:
    """Return the registry as of the last change of credentials that was made from `directory`."""
    path = directory / REGISTRY_FILE
    if not path.exists():
        return None
    try:
        return decode_registry(path.read_bytes(), SavedRegistry)
    except ValueError as error:
        raise AdminError(f"cannot read {path}: {error}") from None
