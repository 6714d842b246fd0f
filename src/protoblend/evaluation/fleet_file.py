"""A fleet that is read from a user's `FLEET.npz`, as docs/evaluation.md describes it."""

import zipfile
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from protoblend.evaluation.fleet_arrays import FleetArrays
from protoblend.evaluation.sources import SiteData, SiteInfo, validate_tags
from protoblend.protocol.limits import MAX_DIMENSION
from protoblend.protocol.uploads import HARDWARE_TAG, ROOM_TYPE_TAG

_TAG_SITE_ARRAY = "tag_site"
_TAG_ARRAY_PREFIX = "tag_"
_SCALE_SAMPLE_ROW_COUNT = 1024
# Features from 1e-12 to 1e12 are not scaled, so that they give the same counts as at a site.
_EXPONENT_STEP = 80
# Larger values saturate, so that embeddings stay finite.
_MAX_SCALED_MAGNITUDE = 1e30


class FileFleet:
    """Holds the file's arrays once, as stored, and copies out one site's rows at a time."""

    def __init__(self, arrays: FleetArrays) -> None:
        self._train_features = arrays.read_features("train_features")
        self._test_features = arrays.read_features("test_features")
        train_shape, test_shape = self._train_features.shape, self._test_features.shape
        if test_shape[1] != train_shape[1]:
            raise ValueError(
                f"test_features has {test_shape[1]} columns, but train_features has "
                f"{train_shape[1]}"
            )
        is_embedding = "is_embedding" in arrays.names and arrays.read_flag("is_embedding")
        if is_embedding and train_shape[1] > MAX_DIMENSION:
            raise ValueError(
                f"is_embedding is true and train_features has {train_shape[1]} columns; "
                f"an embedding has at most {MAX_DIMENSION}"
            )
        train_rows, test_rows = ("train_features", train_shape[0]), ("test_features", test_shape[0])
        self._train_labels = arrays.read_labels("train_label", *train_rows)
        self._test_labels = self._train_times = self._test_times = None
        if "test_label" in arrays.names:
            self._test_labels = arrays.read_labels("test_label", *test_rows)
        if "train_time" in arrays.names:
            self._train_times = arrays.read_times("train_time", *train_rows)
        if "test_time" in arrays.names:
            self._test_times = arrays.read_times("test_time", *test_rows)
        self._train_rows = _group_rows(*arrays.read_categories("train_site", *train_rows))
        self._test_rows = _group_rows(*arrays.read_categories("test_site", *test_rows))
        self._site_ids = sorted(self._train_rows.keys() | self._test_rows.keys())
        self._tags = _read_tags(arrays)
        if self._tags and self._tags.keys().isdisjoint(self._site_ids):
            raise ValueError(
                f"tag_site has no site of train_site or test_site: it has ids such as "
                f"{next(iter(self._tags))!r}, and they have ids such as {self._site_ids[0]!r}"
            )
        self._scale_exponent = _find_scale_exponent(self._train_features)
        self.ignored_array_names = sorted(arrays.unread_names)

    @property
    def site_count(self) -> int:
        return len(self._site_ids)

    def load_site(self, site_index: int) -> SiteData:
        site_id = self._site_ids[site_index]
        no_rows = np.empty(0, np.int64)
        train_rows = self._train_rows.get(site_id, no_rows)
        test_rows = self._test_rows.get(site_id, no_rows)
        if self._test_times is not None:
            test_rows = test_rows[np.argsort(self._test_times[test_rows], kind="stable")]
        tags = self._tags.get(site_id, {})
        return SiteData(
            info=SiteInfo(
                site_id, len(train_rows), tags.get(ROOM_TYPE_TAG), tags.get(HARDWARE_TAG)
            ),
            tags=tags,
            train_features=self._convert_features(self._train_features[train_rows]),
            train_labels=self._train_labels[train_rows],
            train_times=None if self._train_times is None else self._train_times[train_rows],
            test_features=self._convert_features(self._test_features[test_rows]),
            test_labels=None if self._test_labels is None else self._test_labels[test_rows],
            test_row_indices=test_rows,
        )

    def _convert_features(self, rows: NDArray[Any]) -> NDArray[np.float32]:
        """Scale by a power of two, which is exact and brings any float64 scale into float32."""
        with np.errstate(over="ignore"):
            scaled = np.ldexp(rows.astype(np.float64, order="C"), -self._scale_exponent)
        return np.asarray(scaled.clip(-_MAX_SCALED_MAGNITUDE, _MAX_SCALED_MAGNITUDE), np.float32)


def load_fleet_file(path: str | Path) -> FileFleet:
    """Read and validate a fleet. Raises `ValueError` with the path and the array at fault."""
    try:
        with open(path, "rb") as file, np.lib.npyio.NpzFile(file, allow_pickle=False) as archive:
            return FileFleet(FleetArrays(archive))
    except OSError as error:
        raise ValueError(f"cannot read {path}: {error.strerror or error}") from None
    except (zipfile.BadZipFile, NotImplementedError):
        raise ValueError(f"{path} is not a complete .npz file; write it with numpy.savez") from None
    except ValueError as error:
        raise ValueError(f"{path}: {error}") from None


def _group_rows(site_ids: list[str], indices: NDArray[np.intp]) -> dict[str, NDArray[np.int64]]:
    """Return each site's row indices, in file order."""
    groups = np.split(np.argsort(indices, kind="stable"), np.bincount(indices).cumsum()[:-1])
    return dict(zip(site_ids, groups, strict=True))


def _read_tags(arrays: FleetArrays) -> dict[str, dict[str, str]]:
    """Return tags by site. A site may be listed repeatedly, as long as its tags are the same."""
    names = [name for name in arrays.names if name.startswith(_TAG_ARRAY_PREFIX)]
    if not names:
        return {}
    site_ids, site_indices = arrays.read_categories(_TAG_SITE_ARRAY)
    longest_values = {}
    _, first_rows = np.unique(site_indices, return_index=True)
    tags: dict[str, dict[str, str]] = {site_id: {} for site_id in site_ids}
    for name in sorted(set(names) - {_TAG_SITE_ARRAY}):
        key = name.removeprefix(_TAG_ARRAY_PREFIX)
        values, indices = arrays.read_categories(name, _TAG_SITE_ARRAY, len(site_indices))
        conflicting_rows = np.flatnonzero(indices != indices[first_rows][site_indices])
        if len(conflicting_rows):
            site_id = site_ids[site_indices[conflicting_rows[0]]]
            raise ValueError(f"{name} has more than one value for site {site_id!r}")
        longest_values[key] = max(values, key=len, default="")
        try:
            validate_tags(longest_values)
        except ValueError as error:
            raise ValueError(f"{name}: {error}") from None
        for site_id, index in zip(site_ids, indices[first_rows], strict=True):
            if values[index]:
                tags[site_id][key] = values[index]
    return tags


def _find_scale_exponent(features: NDArray[Any]) -> int:
    """Return the binary exponent of the median non-zero magnitude, or 0 for an ordinary scale."""
    sample = features[:: max(1, len(features) // _SCALE_SAMPLE_ROW_COUNT)]
    exponents = np.frexp(sample[sample != 0].astype(np.float64))[1]
    return _EXPONENT_STEP * round(np.median(exponents) / _EXPONENT_STEP) if len(exponents) else 0
