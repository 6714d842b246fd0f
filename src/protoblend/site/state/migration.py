"""Reads the three state files of version 0.1, and renames them once their content is stored."""

import contextlib
import hashlib
import logging
import math
import os
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

import numpy as np
from numpy.typing import ArrayLike

from protoblend.protocol.blends import Blend
from protoblend.site.client.state import Outbox
from protoblend.site.client.state_file import open_database, read_state_file
from protoblend.site.encoder import convert_features
from protoblend.site.errors import StateError
from protoblend.site.model import SiteModel
from protoblend.site.samples.store import create_samples
from protoblend.site.state.content import SiteContent
from protoblend.site.state.record_log import archive_file

_Content = TypeVar("_Content")

LEGACY_FILE_NAMES = ("model.npz", "client.sqlite", "learned-rows.sqlite")
# Version 0.1 evicted a sample only from a window of 2,048.
_MIN_FULL_WINDOW_SIZE = 2000

_logger = logging.getLogger("protoblend.site")


class LegacyStateFiles:
    """A file that is missing or damaged reads as None."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._damaged_names: set[str] = set()
        # A file that appears later, as on a disk that is mounted late, is left for the next start.
        self._names = [name for name in LEGACY_FILE_NAMES if os.path.lexists(directory / name)]

    def import_samples(self, content: SiteContent) -> None:
        """Give `content` the model of these files, or its samples if it has one."""
        if not (model := self._read_file("model.npz", SiteModel.load)):
            return
        if content.model:
            # After a downgrade, version 0.1 may have learned more samples.
            with contextlib.suppress(ValueError):
                content.model.add_samples(*model.get_samples())
        else:
            content.model = model
            content.legacy_row_digests = self._read_row_digests(len(model.get_samples()[1]))

    def read_client_state(self) -> tuple[str, Outbox, Blend | None] | None:
        return self._read_file("client.sqlite", read_state_file)

    def _read_row_digests(self, sample_count: int) -> bytes | None:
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


def remove_learned_rows(
    model: SiteModel,
    row_digests: bytes,
    features: ArrayLike,
    labels: ArrayLike,
    times: ArrayLike | None,
) -> tuple[ArrayLike, ArrayLike, ArrayLike]:
    """Leave out the samples that version 0.1 learned and evicted. Raises `ValueError`."""
    samples = create_samples(convert_features(features, model.encoder.feature_count), labels, times)
    contents = (
        f"{label} {None if math.isnan(seconds) else seconds} ".encode() + row.tobytes()
        for (label, seconds), row in zip(
            samples[["label", "time"]].tolist(), samples["features"], strict=True
        )
    )
    digests = np.array([hashlib.blake2b(item, digest_size=8).digest() for item in contents], "S8")
    learned = np.frombuffer(row_digests, "S8")
    is_kept = learned.take(learned.searchsorted(digests), mode="clip") != digests
    samples = samples[is_kept | np.isin(samples["digest"], model.sample_store.samples["digest"])]
    return samples["features"], samples["label"], samples["time"]


def _read_row_digests(path: Path) -> bytes:
    digests = bytearray()
    with open_database(path) as database:
        for (digest,) in database.execute("SELECT digest FROM rows_v1 ORDER BY digest"):
            digests += digest
    return bytes(digests)
