"""The number of CPUs that this process can keep busy."""

import math
import os
from pathlib import Path, PurePosixPath

_CGROUP_ROOT = Path("/sys/fs/cgroup")
_OWN_CGROUPS_PATH = Path("/proc/self/cgroup")


def get_cpu_count() -> int:
    """Return the lower of the CPU affinity's size and the cgroup CPU quota, rounded up."""
    has_affinity = hasattr(os, "sched_getaffinity")
    cpu_count = len(os.sched_getaffinity(0)) if has_affinity else os.cpu_count() or 1
    return math.ceil(min([cpu_count, *map(_read_quota, _list_cgroup_directories())]))


def _list_cgroup_directories() -> list[Path]:
    """A quota on any ancestor applies too. In a container, only the root may be visible."""
    lines = _OWN_CGROUPS_PATH.read_text().splitlines() if _OWN_CGROUPS_PATH.exists() else []
    directories: list[Path] = []
    for line in lines:
        _, controllers, path = line.split(":", 2)
        if not controllers or "cpu" in controllers.split(","):
            cgroup = PurePosixPath(path.lstrip("/"))
            directories += [_CGROUP_ROOT / controllers / item for item in (cgroup, *cgroup.parents)]
    return directories


def _read_quota(directory: Path) -> float:
    """Return the cgroup's quota in CPUs, from the files of cgroup v2 or v1."""
    for names in (["cpu.max"], ["cpu.cfs_quota_us", "cpu.cfs_period_us"]):
        try:
            quota, period = " ".join((directory / name).read_text() for name in names).split()
        except OSError:
            continue
        if quota not in ("max", "-1"):
            return int(quota) / int(period)
    return math.inf
