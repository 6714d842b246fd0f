"""The cutoff times of server certificates, as a cluster directory knows them."""

from pathlib import Path
from typing import Annotated, Literal

import msgspec

from protoblend.config.node import load_toml

CUTOFF_FILE = "certificates.cutoff"
# In Unix seconds.
CertificateTime = Annotated[int, msgspec.Meta(ge=0, le=2**37)]


class Cutoffs(msgspec.Struct, forbid_unknown_fields=True, kw_only=True):
    format_version: Literal[1] = 1
    # In Unix seconds, by the CA's common name. A certificate that starts earlier is refused.
    times: dict[str, CertificateTime]


def read_cutoff_times(directory: Path) -> dict[str, int]:
    """Raises `ConfigError`."""
    path = directory / CUTOFF_FILE
    return load_toml(path, Cutoffs).times if path.exists() else {}
