"""Reads the three state files of version 0.1, and renames them once their content is stored."""

import logging
import os
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

from protoblend.protocol.blends import Blend
from protoblend.site.client.state import Outbox
from protoblend.site.client.state_file import open_database, read_state_file
from protoblend.site.errors import StateError
from protoblend.site.model import SiteModel
from protoblend.site.state.record_log import archive_file

_Content = TypeVar("_Content")

_FILE_NAMES = ("model.npz", "client.sqlite", "learned-rows.sqlite")
# Version 0.1 evicted a sample only from a window of 2,048.
_MIN_FULL_WINDOW_SIZE = 2000

_logger = logging.getLogger("protoblend.site")


class LegacyStateFiles:
    """A file that is missing or damaged reads as None."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._damaged_names: set[str] = set()
        # A file that appears later, as on a disk that is mounted late, is left for the next start.
        self._names = [name for name in _FILE_NAMES if os.path.lexists(directory / name)]

    def read_model(self) -> SiteModel | None:
        return self._read_file("model.npz", SiteModel.load)

    def read_client_state(self) -> tuple[str, Outbox, Blend | None] | None:
        return self._read_file("client.sqlite", read_state_file)

    def read_row_digests(self, sample_count: int) -> bytes | None:
        """Return the sorted 8-byte digests of the rows that the agent learned.

        A model of `sample_count` samples that has evicted none recognizes its own. The digests
        could then only name rows that were lost with an earlier model, so they are left out.
        """
        if sample_count < _MIN_FULL_WINDOW_SIZE:
            return None
        return self._read_file("learned-rows.sqlite", _read_row_digests)

    def archive_files(self) -> None:
        for name in self._names:
            suffix = "damaged" if name in self._damaged_names else "migrated"
            archive_file(self._directory / name, suffix)
        # The temporary files of killed saves.
        for path in self._directory.glob(".model.npz.*"):
            path.unlink()

    def _read_file(self, name: str, read: Callable[[Path], _Content]) -> _Content | None:
        path = self._directory / name
        try:
            if name not in self._names:
                return None
            path.open("rb").close()
            return read(path)
        except PermissionError as error:
            raise StateError(f"cannot read state file {path}: {error.strerror}") from error
        except (OSError, ValueError, StateError) as error:
            _logger.warning("%s is damaged: %s", path, error)
            self._damaged_names.add(name)
            return None


def _read_row_digests(path: Path) -> bytes:
    digests = bytearray()
    with open_database(path) as database:
        for (digest,) in database.execute("SELECT digest FROM rows_v1 ORDER BY digest"):
            digests += digest
    return bytes(digests)
