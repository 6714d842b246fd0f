"""Decides which etcd programs may run, alone and beside the other members. Pure."""

from collections.abc import Iterable

# (major, minor), or () if unknown.
MinorVersion = tuple[int, ...]

# Earlier releases of each series can lose or repeat an entry in a crash. 3.3 has no learners.
_MIN_VERSIONS = [(3, 4, 8), (3, 5, 6)]
SUPPORTED_VERSIONS = "etcd 3.4.8 or newer, except 3.5.0 to 3.5.5"
# A new cluster reports this version until its leader has reached every member.
_INITIAL_CLUSTER_VERSION = (3, 0)


def is_supported(version: tuple[int, ...]) -> bool:
    minimums = (minimum for minimum in _MIN_VERSIONS if minimum[:2] == version[:2])
    return version >= next(minimums, _MIN_VERSIONS[0])


def find_version_conflict(
    program_version: MinorVersion,
    cluster_version: MinorVersion,
    other_program_versions: Iterable[MinorVersion],
) -> str | None:
    """Return why the program must not start, or None if it may.

    An older program cannot read the cluster's files. One that is two minor versions newer writes
    entries on which the other members panic at every later start.
    """
    if cluster_version == _INITIAL_CLUSTER_VERSION:
        cluster_version = ()
    major, minor = cluster_version or min(filter(None, [program_version, *other_program_versions]))
    if program_version in ((major, minor), (major, minor + 1)):
        return None
    return (
        f"is version {'.'.join(map(str, program_version))}, but the cluster runs etcd "
        f"{major}.{minor}; install {major}.{minor} or {major}.{minor + 1}, and upgrade all "
        "aggregators by one minor version at a time"
    )
