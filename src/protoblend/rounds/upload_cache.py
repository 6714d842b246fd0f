"""Keeps one decoded upload for each site whose upload this node expects to need.

An entry outlives its round, so an unchanged upload is read and decoded only once. One that
is stored again in a newer segment is read again, which moves it on a worker's disk too.
"""

import asyncio
from collections.abc import Sequence

from protoblend.protocol.uploads import Upload, decode_canonical
from protoblend.rounds.index import ReceiptIndex, Rows, UploadKey
from protoblend.rounds.state_copy import StateCopy
from protoblend.runtime.tasks import release_gradually, spawn_task


class UploadCache:
    def __init__(self, reader: StateCopy) -> None:
        self._reader = reader
        # The payload round, digest and upload by site. A site is in at most one generation.
        self._current: dict[str, tuple[int, bytes, Upload]] = {}
        self._previous: dict[str, tuple[int, bytes, Upload]] = {}

    def __len__(self) -> int:
        return len(self._current) + len(self._previous)

    def start_generation(self) -> None:
        """Drop the entries that no call has retained since the previous generation began."""
        expired, self._previous, self._current = self._previous, self._current, {}
        spawn_task(release_gradually(list(expired.values())))

    async def sort_by_offset(self, index: ReceiptIndex, rows: Rows) -> Rows:
        """The order of a round's receipts says nothing about where its unchanged uploads are."""
        order = await self._reader.find_read_order(index.payload_rounds[rows], index.digests[rows])
        return rows.take(order)

    async def load_uploads(self, keys: Sequence[UploadKey], *, retain: bool) -> dict[str, Upload]:
        """Return the uploads by site, except those that are lost. Raises `UnavailableError`."""
        uploads, missing = {}, []
        for key in keys:
            entry = self._current.get(key.site_id) or self._previous.get(key.site_id)
            if entry is not None and entry[0] == key.payload_round and entry[1] == key.digest:
                uploads[key.site_id] = entry[2]
            else:
                missing.append(key)
        payload_keys = [key[1:] for key in missing]
        payloads = await self._reader.read_uploads(payload_keys, retain=retain) if missing else {}
        for site_id, _, digest in missing:
            if digest in payloads:
                uploads[site_id] = decode_canonical(payloads[digest])
        if retain:
            for site_id, payload_round, digest in keys:
                if site_id in uploads:
                    self._previous.pop(site_id, None)
                    self._current[site_id] = payload_round, digest, uploads[site_id]
        await asyncio.sleep(0)
        return uploads
