"""Applies batches of receipts to the state's arrays, with the outcomes of one receipt at a time."""

import itertools
from typing import NamedTuple

import numpy as np

from protoblend.control.state.commands import CommitReceipts
from protoblend.control.state.latest_uploads import LatestUploads
from protoblend.control.state.receipts import (
    CREATED,
    RECEIPT,
    LimitRules,
    RoundReceipts,
    UploadOutcome,
)
from protoblend.control.state.sites import SiteTable
from protoblend.control.state.tables import Layout, Rows, split_repeats
from protoblend.protocol.room_types import NO_ROOM_TYPE

_NO_DIGEST = b""
# `space` is 0 for an unchanged upload, whose content comes from the site's latest one.
_ITEM = Layout(
    position="i",
    site="i",
    token_generation="q",
    room_type_bucket="i",
    space="i",
    digest="32s",
    sketch="Q",
    sequence="q",
    payload_age="q",
    payload_sequence="q",
)


class BatchCommitter(NamedTuple):
    sites: SiteTable
    latest_uploads: LatestUploads
    receipts: RoundReceipts
    # The rounds whose segments may hold the payload of a new receipt.
    referable_rounds: range
    rules: LimitRules
    # Level 6: an upload that arrives after a higher sequence does not become the latest one.
    keeps_highest_sequence: bool = False

    def commit_batches(self, batches: list[CommitReceipts]) -> list[list[UploadOutcome]]:
        """Return each batch's outcomes. Its round and its epoch must be the current ones."""
        items = self._convert_batches(batches)
        outcomes = [CREATED] * len(items)
        self._commit_items(items, outcomes)
        sizes = (len(batch.new) + len(batch.unchanged) for batch in batches)
        offsets = itertools.pairwise(itertools.accumulate(sizes, initial=0))
        return [outcomes[start:stop] for start, stop in offsets]

    def _convert_batches(self, batches: list[CommitReceipts]) -> Rows:
        names, pack, parts = self.receipts.names, _ITEM.pack, list[bytes]()
        find_site, intern_space = names.sites.indexes.get, names.spaces.intern
        for batch in batches:
            for new in batch.new:
                parts.append(
                    pack(
                        len(parts),
                        find_site(new.site_id, 0),
                        new.token_generation,
                        new.room_type_bucket,
                        intern_space(new.space_key),
                        new.digest,
                        new.sketch,
                        new.sequence,
                        0,
                        new.sequence,
                    )
                )
            for unchanged in batch.unchanged:
                parts.append(
                    pack(
                        len(parts),
                        find_site(unchanged.site_id, 0),
                        unchanged.token_generation,
                        NO_ROOM_TYPE,
                        0,
                        _NO_DIGEST,
                        0,
                        unchanged.sequence,
                        unchanged.payload_age,
                        unchanged.payload_sequence,
                    )
                )
        return np.frombuffer(b"".join(parts), _ITEM.dtype)

    def _commit_items(self, items: Rows, outcomes: list[UploadOutcome]) -> None:
        sites, spaces = items["site"], items["space"]
        spaces = np.where(spaces, spaces, self.latest_uploads.rows["space"][sites])
        if self.receipts.is_order_irrelevant(sites, spaces):
            for positions in split_repeats(sites):
                self._commit_distinct_sites(items.take(positions), outcomes)
        else:
            self._commit_items(items[: len(items) // 2], outcomes)
            self._commit_items(items[len(items) // 2 :], outcomes)

    def _commit_distinct_sites(self, items: Rows, outcomes: list[UploadOutcome]) -> None:
        round_number, table = self.receipts.record.round, self.latest_uploads.rows
        uploads, is_new = table.take(items["site"]), items["space"] > 0
        payload_rounds = round_number - items["payload_age"]
        has_token = self.sites.match_tokens(items["site"], items["token_generation"])
        has_payload = is_new | (
            (uploads["payload_round"] == payload_rounds)
            & (uploads["payload_sequence"] == items["payload_sequence"])
            & (payload_rounds >= max(self.referable_rounds.start, 1))
        )
        if is_new.any():
            for name in ("space", "digest", "sketch", "payload_sequence"):
                np.copyto(uploads[name], items[name], where=is_new)
            uploads["payload_round"] = payload_rounds
        uploads["round"], uploads["sequence"] = round_number, items["sequence"]

        if not (is_valid := has_token & has_payload).all():
            for position in items["position"][~has_payload].tolist():
                outcomes[position] = UploadOutcome.PAYLOAD_REQUIRED
            for position in items["position"][~has_token].tolist():
                outcomes[position] = UploadOutcome.TOKEN_REVOKED
            items, uploads = items[is_valid], uploads[is_valid]

        rows = np.empty(len(items), RECEIPT.dtype)
        rows["site"], rows["payload_age"] = items["site"], items["payload_age"]
        for name in ("space", "digest", "sketch", "sequence"):
            rows[name] = uploads[name]
        if refusals := self.receipts.add_receipts(rows, self.rules):
            for row, outcome in refusals.items():
                outcomes[items["position"][row]] = outcome
            items, uploads = np.delete(items, list(refusals)), np.delete(uploads, list(refusals))

        sites = items["site"]
        if (
            self.keeps_highest_sequence
            and (is_repeat := table["round"][sites] == round_number).any()
        ):
            is_latest = ~is_repeat | (table["sequence"][sites] <= uploads["sequence"])
            sites, uploads = sites[is_latest], uploads[is_latest]
        table.put(sites, uploads)
        if (is_tagged := items["room_type_bucket"] != NO_ROOM_TYPE).any():
            self.sites.merge_room_types(
                items["site"][is_tagged], items["room_type_bucket"][is_tagged]
            )
