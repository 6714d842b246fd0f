"""Each site's latest upload, to which the receipt of an unchanged upload refers. Level 3."""

from collections.abc import Iterable

import msgspec
import numpy as np

from protoblend.control.state.tables import Indexes, Layout, SiteRows
from protoblend.protocol.rounds import ReceiptColumns


class LatestUpload(msgspec.Struct, gc=False):
    space_key: str
    digest: bytes
    sketch: int
    # The receipt with which the payload was stored.
    payload_round: int
    payload_sequence: int
    # The latest receipt that has this payload.
    round: int
    sequence: int


class LatestUploads(SiteRows):
    # `space` is an index of `names.spaces`, and 0 for a site without an upload.
    layout = Layout(
        space="i",
        digest="32s",
        sketch="Q",
        payload_round="q",
        payload_sequence="q",
        round="q",
        sequence="q",
    )

    def __eq__(self, other: object) -> bool:
        return isinstance(other, LatestUploads) and self._collect() == other._collect()

    def get_upload(self, site_id: str) -> LatestUpload | None:
        fields = self.read_site(site_id)
        return LatestUpload(self.names.spaces.values[fields[0]], *fields[1:]) if fields[0] else None

    def select_columns(self, site_ids: Iterable[str], min_payload_round: int) -> ReceiptColumns:
        """Return the latest uploads of `site_ids` whose payloads are from that round or later."""
        sites = self.find_sites(site_ids)
        sites = sites[self.rows["payload_round"][sites] >= max(min_payload_round, 1)]
        return self._take_columns(sites)

    def select_recent_columns(self, sites: slice, min_round: int) -> ReceiptColumns:
        """Return the latest uploads of those `sites` that have a receipt from that round on."""
        is_recent = self.rows["round"][sites] >= max(min_round, 1)
        return self._take_columns(sites.start + np.flatnonzero(is_recent))

    def _take_columns(self, sites: Indexes) -> ReceiptColumns:
        rows, names = self.rows.take(sites), self.names.sites.encode_values(sites)
        return ReceiptColumns(names, rows["digest"], rows["sketch"], rows["payload_round"])

    def _collect(self) -> dict[str, LatestUpload]:
        return {key: upload for key in self._indexes if (upload := self.get_upload(key))}
