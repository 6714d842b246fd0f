"""Lets a repeated `sites configure --percent` finish the share of its interrupted run.

A site leaves the selection once its selecting tag has changed, so the same percentage of the
remaining sites would reach beyond that share.
"""

import hashlib
import logging
from pathlib import Path

import msgspec

from protoblend.admin.provisioning.site_list import compute_rank
from protoblend.runtime.ownership import write_owned_file

logger = logging.getLogger(__name__)


class SavedShare:
    """A file in `cluster_directory` that holds the share's highest rank until the command ends."""

    def __init__(self, cluster_directory: Path, arguments: object) -> None:
        digest = hashlib.sha256(msgspec.json.encode(arguments)).hexdigest()
        self._path = cluster_directory / f"configure-{digest[:16]}.share"
        self._max_rank = self._path.read_bytes() if self._path.exists() else None

    def select_remaining_sites(self, site_ids: list[str]) -> list[str] | None:
        """Return those of `site_ids` that are in the share, or None if no run was interrupted."""
        if self._max_rank is None:
            return None
        return sorted(site_id for site_id in site_ids if compute_rank(site_id) <= self._max_rank)

    def save_share(self, site_ids: list[str]) -> None:
        """An operator's copy of the cluster directory may be read-only."""
        max_rank = max(map(compute_rank, site_ids))
        try:
            write_owned_file(self._path, max_rank)
        except OSError as error:
            logger.warning("Do not repeat this command if it fails midway: %s", error)
        else:
            self._max_rank = max_rank

    def delete_file(self) -> None:
        if self._max_rank is not None:
            self._path.unlink(missing_ok=True)
