"""The links between a cluster directory and those that were restored or recovered from it."""

import contextlib
from pathlib import Path

import msgspec

from protoblend.admin.errors import AdminError
from protoblend.admin.provisioning.certificates import load_certificates
from protoblend.config.cluster import CA_KEY_FILE, DEFAULT_FILES, Cluster, load_cluster
from protoblend.config.node import ConfigError
from protoblend.runtime.files import write_file

_SUCCESSORS_FILE = "successors.json"
_PREDECESSORS_FILE = "predecessors.json"


class Link(msgspec.Struct, kw_only=True):
    """Another cluster directory, and the restore that links it to this one."""

    format_version: int = 2
    directory: str
    # Version 1 has none of the following fields.
    cluster_id: str | None = None
    # The source's revision plus its open round, if both were known. It rises without a clock.
    source_progress: int | None = None
    # The lowest round that the restored cluster may open.
    first_round: int = 0
    # Whether the restored cluster took over an address that sites use.
    has_old_url: bool = False
    # Whether it was created with `--nodes`.
    is_rehearsal: bool = False
    was_source_running: bool = False
    # Set until the restored directory is in place.
    is_pending: bool = False


def has_same_authority(directory: Path, other_directory: Path) -> bool:
    """A restored cluster has a new `cluster_id`, but the same CA."""
    directories = directory, other_directory
    with contextlib.suppress(FileNotFoundError):
        key, other_key = ((item / CA_KEY_FILE).read_bytes() for item in directories)
        return key == other_key
    with contextlib.suppress(FileNotFoundError):
        # Each rotation of node keys reissues this certificate.
        own, other = (
            load_certificates(item / DEFAULT_FILES.ca_certificate) for item in directories
        )
        return own[0].public_key() == other[0].public_key()
    return False


def has_shared_url(cluster: Cluster, other: Cluster) -> bool:
    return not set(cluster.urls).isdisjoint(other.urls)


def load_linked_cluster(cluster: Cluster, link: Link) -> Cluster | None:
    """Return None if the directory is gone, or now holds another cluster."""
    try:
        linked = load_cluster(link.directory)
    except (ConfigError, OSError):
        return None
    if link.cluster_id is None:
        return linked if has_same_authority(cluster.directory, linked.directory) else None
    return linked if linked.config.cluster_id == link.cluster_id else None


def list_successors(directory: Path) -> list[Link]:
    """Return the oldest first."""
    return _read_links(directory / _SUCCESSORS_FILE)


def list_predecessors(directory: Path) -> list[Link]:
    return _read_links(directory / _PREDECESSORS_FILE)


def _list_predecessor_links(directory: Path) -> list[Link]:
    """Return the links to every cluster that was restored from a predecessor."""
    directories = (Path(link.directory) for link in list_predecessors(directory))
    return [link for item in directories for link in list_successors(item)]


def list_sibling_first_rounds(cluster: Cluster) -> set[int]:
    """Return the rounds that the other restores of a predecessor have reserved."""
    links, cluster_id = _list_predecessor_links(cluster.directory), cluster.config.cluster_id
    own_rounds = {link.first_round for link in links if link.cluster_id == cluster_id}
    return {link.first_round for link in links} - own_rounds - {0}


def is_relatives_round(cluster: Cluster, round_number: int) -> bool:
    """Return whether the links show that only a predecessor or a successor can have that round."""
    links, cluster_id = _list_predecessor_links(cluster.directory), cluster.config.cluster_id
    return any(
        round_number < link.first_round for link in links if link.cluster_id == cluster_id
    ) or any(0 < link.first_round <= round_number for link in list_successors(cluster.directory))


def record_successor(directory: Path, link: Link) -> None:
    links = [item for item in list_successors(directory) if item.cluster_id != link.cluster_id]
    write_file(directory / _SUCCESSORS_FILE, msgspec.json.encode([*links, link]))


def record_predecessors(directory: Path, clusters: list[Cluster]) -> None:
    links = [Link(directory=str(c.directory), cluster_id=c.config.cluster_id) for c in clusters]
    write_file(directory / _PREDECESSORS_FILE, msgspec.json.encode(links))


def _read_links(path: Path) -> list[Link]:
    try:
        return msgspec.json.decode(path.read_bytes(), type=list[Link])
    except FileNotFoundError:
        return []
    except msgspec.DecodeError as error:
        raise AdminError(f"cannot read {path}: {error}") from None
