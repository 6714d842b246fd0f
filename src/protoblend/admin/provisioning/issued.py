"""The start times that a cluster directory has used without a record in the commit log.

They are those of release 0.3.1, and of rotations. The next rotation's start time follows them.
"""

from collections.abc import Iterable
from pathlib import Path
from typing import Literal

import msgspec

from protoblend.config.cutoffs import CertificateTime
from protoblend.config.node import ConfigError, load_toml
from protoblend.runtime.ownership import write_owned_file

ISSUED_FILE = "certificates.issued"


class IssuedCertificates(msgspec.Struct, forbid_unknown_fields=True, kw_only=True):
    format_version: Literal[1] = 1
    start_times: list[CertificateTime]


def read_start_times(directory: Path) -> set[int]:
    """Raises `ConfigError`."""
    path = directory / ISSUED_FILE
    try:
        return set(load_toml(path, IssuedCertificates).start_times if path.exists() else ())
    except ConfigError as error:
        raise ConfigError(f"{error}; copy {ISSUED_FILE} from a backup, or delete it") from None


def record_start_times(directory: Path, start_times: Iterable[int]) -> None:
    saved = read_start_times(directory)
    if (merged := saved.union(start_times)) != saved:
        content = msgspec.toml.encode(IssuedCertificates(start_times=sorted(merged)))
        write_owned_file(directory / ISSUED_FILE, content)
