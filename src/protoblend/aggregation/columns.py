"""Uploads in a form from which the kernel needs no Python code for each site.

A description depends on one upload alone. So a node describes an upload when it reads it, and
keeps the result for as many rounds as the upload stays unchanged.
"""

import ctypes
import functools
import operator
import struct
from collections.abc import Hashable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Generic, NamedTuple, TypeVar

import msgspec
import numpy as np
from numpy.typing import NDArray

from protoblend.aggregation.arithmetic import Integers
from protoblend.protocol.blends import COMPACT_TAG, PEERS_ONLY_TAG
from protoblend.protocol.uploads import HARDWARE_TAG, ROOM_TYPE_TAG, Upload

Value = TypeVar("Value", bound=Hashable)

_CACHED_PROFILE_COUNT = 16384


@dataclass(frozen=True, eq=False, slots=True)
class Profile:
    """The fields that many uploads have in common. Equal profiles are usually one object."""

    space: str
    dimension: int
    room_type: str | None
    hardware: str | None
    is_peers_only: bool
    # The value of `COMPACT_TAG`.
    deviations_key: str | None


class Description(msgspec.Struct, frozen=True, gc=False):
    upload: Upload
    profile: Profile
    # int64: the addresses of the prototypes and of the mean or 0, the class count, the classes and
    # the sample counts. `upload` keeps the memory at those addresses allocated.
    layout: bytes


class Column(NamedTuple, Generic[Value]):
    """Distinct `values` in order of appearance, and each site's index into them."""

    indices: Integers
    values: list[Value]


def index_values(values: Sequence[Value]) -> Column[Value]:
    indices = {value: index for index, value in enumerate(dict.fromkeys(values))}
    return Column(np.fromiter(map(indices.__getitem__, values), np.int64), list(indices))


def index_profiles(descriptions: Sequence[Description]) -> Column[Profile]:
    return index_values(list(map(operator.attrgetter("profile"), descriptions)))


class UploadColumns(Mapping[str, Upload]):
    """Uploads by site, in any order. The first lookup by site indexes all of them."""

    def __init__(
        self, site_ids: NDArray[np.bytes_], descriptions: NDArray[np.object_], rows: Integers
    ) -> None:
        """`rows` has a number of the caller's for each site, which every selection keeps."""
        self.site_ids = site_ids
        self.descriptions = descriptions
        self.rows = rows

    @classmethod
    def convert(cls, uploads: Mapping[str, Upload]) -> "UploadColumns":
        """Raises `ValueError` for an upload whose fields disagree in size."""
        if isinstance(uploads, UploadColumns):
            return uploads
        site_ids = np.array(list(map(str.encode, uploads)), np.bytes_)
        return cls(site_ids, describe_uploads(list(uploads.values())), np.arange(len(site_ids)))

    @classmethod
    def concatenate(cls, parts: Sequence["UploadColumns"]) -> "UploadColumns":
        if len(parts) < 2:
            return parts[0] if parts else cls.convert({})
        columns = zip(
            *((item.site_ids, item.descriptions, item.rows) for item in parts), strict=True
        )
        return cls(*map(np.concatenate, columns))

    def select_sites(self, sites: slice | NDArray[np.bool_]) -> "UploadColumns":
        return UploadColumns(self.site_ids[sites], self.descriptions[sites], self.rows[sites])

    def list_uploads(self) -> list[Upload]:
        return [description.upload for description in self.descriptions.tolist()]

    def __len__(self) -> int:
        return len(self.rows)

    def __iter__(self) -> Iterator[str]:
        return map(bytes.decode, self.site_ids.tolist())

    def __getitem__(self, site_id: str) -> Upload:
        return self._uploads[site_id]

    @functools.cached_property
    def _uploads(self) -> dict[str, Upload]:
        return dict(zip(self, self.list_uploads(), strict=True))


def describe_uploads(uploads: Sequence[Upload]) -> NDArray[np.object_]:
    """Return each upload's `Description`. Raises `ValueError` if its fields disagree in size."""
    addresses = _list_addresses([upload.prototypes for upload in uploads])
    mean_addresses = _list_addresses([upload.unlabelled_mean for upload in uploads])
    descriptions = map(_describe_upload, uploads, addresses, mean_addresses)
    return np.fromiter(descriptions, object, len(uploads))


_create_profile = functools.lru_cache(_CACHED_PROFILE_COUNT)(Profile)


def _describe_upload(upload: Upload, address: int, mean_address: int) -> Description:
    class_count, row_size_bytes, tags = len(upload.classes), 4 * upload.dimension, upload.tags
    # Kernels do not check bounds, so these checks keep their reads inside the payloads.
    if (
        len(upload.prototypes) != class_count * row_size_bytes
        or len(upload.unlabelled_mean) not in (0, row_size_bytes)
        or len(upload.sample_counts) != class_count
        or (class_count and not row_size_bytes)
    ):
        raise ValueError(
            f"an upload does not have one row of {upload.dimension} for each class and "
            "unlabelled mean"
        )
    profile = _create_profile(
        upload.space,
        upload.dimension,
        tags.get(ROOM_TYPE_TAG),
        tags.get(HARDWARE_TAG),
        PEERS_ONLY_TAG in tags,
        tags.get(COMPACT_TAG),
    )
    values = address, mean_address, class_count, *upload.classes, *upload.sample_counts
    return Description(upload, profile, struct.pack(f"{len(values)}q", *values))


def _list_addresses(payloads: list[bytes]) -> list[int]:
    """Return the address of each of `payloads`, or 0 if it is empty."""
    pointers = (ctypes.c_char_p * len(payloads))()
    pointers[:] = [payload or None for payload in payloads]
    return memoryview(bytes(pointers)).cast("q").tolist()
