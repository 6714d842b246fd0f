"""Each enrolled site's token and settings."""

import itertools
from collections.abc import Iterator, MutableMapping
from typing import Any, TypeVar, overload

import msgspec
import numpy as np
from numpy.typing import NDArray

from protoblend.control.state.commands import Verifier
from protoblend.control.state.tables import Indexes, Layout, Names, SiteRows
from protoblend.protocol.room_types import ALL_ROOM_TYPES, NO_ROOM_TYPE

_Default = TypeVar("_Default")


class SiteRecord(msgspec.Struct, frozen=True, array_like=True, gc=False):
    token_generation: int
    revoked: bool = False
    # Level 2. Empty if the token is revoked, or if it dates from level 1 and is not imported yet.
    verifier: Verifier = b""
    # The site key that the token is derived from.
    key_index: int = 0
    cohort_index: int = 0
    # Level 3: the operators that were shown this token.
    recipient_set_index: int = 0
    # Level 5: that of every tagged upload of the site, or `ALL_ROOM_TYPES` if they differ.
    room_type_bucket: int = NO_ROOM_TYPE

    @property
    def needs_import(self) -> bool:
        return not self.verifier and not self.revoked


class SiteTable(SiteRows, MutableMapping[str, SiteRecord]):
    layout = Layout(
        token_generation="q",
        revoked="?",
        verifier="33p",
        key_index="i",
        cohort_index="i",
        recipient_set_index="i",
        room_type_bucket="i",
        is_enrolled="?",
    )

    def __init__(self, names: Names | None = None) -> None:
        super().__init__(names)
        # Counted at its first use, which follows the load of a checkpoint.
        self._site_count: int | None = None

    @overload
    def get(self, site_id: str, /) -> SiteRecord | None: ...
    @overload
    def get(self, site_id: str, /, default: SiteRecord | _Default) -> SiteRecord | _Default: ...
    def get(self, site_id: str, /, default: object = None) -> object:
        fields = self.read_site(site_id)
        return SiteRecord(*fields[:-1]) if fields[-1] else default

    def __getitem__(self, site_id: str) -> SiteRecord:
        fields = self.read_site(site_id)
        if not fields[-1]:
            raise KeyError(site_id)
        return SiteRecord(*fields[:-1])

    def __contains__(self, site_id: Any) -> bool:
        return bool(self.read_site(site_id)[-1])

    def __setitem__(self, site_id: str, site: SiteRecord) -> None:
        if self._site_count is not None:
            self._site_count += site_id not in self
        self.write_site(site_id, *msgspec.structs.astuple(site), True)

    def __delitem__(self, site_id: str) -> None:
        if site_id not in self:
            raise KeyError(site_id)
        self._site_count = len(self) - 1
        self.write_site(site_id, *self.layout.zero_row)

    def __iter__(self) -> Iterator[str]:
        """Yield the sites that are enrolled now, even if the table changes meanwhile."""
        return itertools.compress(self.names.sites.values, self.rows["is_enrolled"].tobytes())

    def __len__(self) -> int:
        if self._site_count is None:
            self._site_count = int(np.count_nonzero(self.rows["is_enrolled"]))
        return self._site_count

    def match_tokens(self, sites: Indexes, generations: Indexes) -> NDArray[np.bool_]:
        """Return whether each site has a valid token of that generation."""
        rows = self.rows.take(sites)
        is_current: NDArray[np.bool_] = rows["token_generation"] == generations
        is_current &= rows["is_enrolled"] & ~rows["revoked"]
        return is_current

    def merge_room_types(self, sites: Indexes, buckets: Indexes) -> None:
        """`sites` must be distinct. No bucket may be `NO_ROOM_TYPE`."""
        column = self.rows["room_type_bucket"]
        previous = column[sites]
        is_same = (previous == NO_ROOM_TYPE) | (previous == buckets)
        column[sites] = np.where(is_same, buckets, ALL_ROOM_TYPES)
