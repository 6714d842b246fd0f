"""Copies the rounds of a running cluster into a backup, one manifest at a time."""

import asyncio
import contextlib
import secrets
import time
import zipfile
from typing import Self

import msgspec

from protoblend.admin import archives
from protoblend.admin.backup.listed_payloads import ListedPayloads
from protoblend.admin.client.api import AdminClient
from protoblend.control.archive.retention import get_oldest_manifest_round, list_payload_segments
from protoblend.control.state.machine import ClosedRound, ClusterState
from protoblend.protocol.admin import RETENTION_PIN_SECONDS
from protoblend.protocol.errors import ProblemError, UnavailableError
from protoblend.protocol.rounds import Manifest, PayloadKey
from protoblend.storage.parts import list_part_digests, read_stored_payload
from protoblend.storage.segments import SegmentKey

_PIN_RENEWAL_SECONDS = RETENTION_PIN_SECONDS / 15


class RetentionPin:
    """An async context manager. Only progress renews the pin, so a stalled backup loses it."""

    def __init__(self, client: AdminClient) -> None:
        self._client, self._pin_id = client, secrets.token_hex(12)
        self._renewal_time = 0.0

    async def __aenter__(self) -> Self:
        await self._renew_lease()
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        # The pin also ends by itself.
        with contextlib.suppress(ProblemError):
            await self._client.release_retention(self._pin_id)

    async def renew_if_due(self) -> None:
        if time.monotonic() - self._renewal_time >= _PIN_RENEWAL_SECONDS:
            await self._renew_lease()

    async def _renew_lease(self) -> None:
        # A commit log that cannot be written closes no round either, and can still be backed up.
        with contextlib.suppress(UnavailableError):
            await self._client.pin_retention(self._pin_id)
        self._renewal_time = time.monotonic()


class RoundDownload:
    """Each record is copied once, in the form in which the cluster stores it."""

    def __init__(
        self, client: AdminClient, archive: zipfile.ZipFile, state: ClusterState, pin: RetentionPin
    ) -> None:
        # Rounds whose receipts no aggregator holds.
        self.lost_rounds: list[int] = []
        # The sites with an upload that no aggregator holds, by round.
        self.lost_uploads: dict[int, list[str]] = {}
        # Whether an aggregator that did not answer may hold some of those.
        self.has_unreachable_records = False
        self._client = client
        self._archive = archive
        self._state = state
        self._pin = pin
        self._copied_keys: set[SegmentKey] = set()
        # The records of the latest manifest and of its base.
        self._records: dict[SegmentKey, dict[bytes, bytes]] = {}

    async def copy_rounds(self) -> None:
        """Copy the oldest round first, to stay ahead of retention."""
        lost_keys: set[PayloadKey] = set()
        listed_payloads = ListedPayloads(oldest_payload_round := self._state.oldest_payload_round)
        for number, closed in self._state.list_stored_rounds():
            if number < get_oldest_manifest_round(self._state):
                continue
            if (manifest := await self._copy_manifest(number, closed)) is None:
                self.lost_rounds.append(number)
            elif number >= oldest_payload_round:
                keys = listed_payloads.add_manifest(manifest)
                lost_keys |= await archives.download_uploads(
                    self._get_records, self._archive, keys, is_shuffled=True
                )
                pairs = zip(manifest.site_ids, manifest.iterate_payload_keys(), strict=True)
                if lost_keys and (site_ids := {site for site, key in pairs if key in lost_keys}):
                    self.lost_uploads[number] = sorted(site_ids)

    async def _get_records(self, key: SegmentKey, digests: list[bytes]) -> list[bytes]:
        """Only the first unreachable record waits for the client's retries."""
        await self._pin.renew_if_due()
        if not self.has_unreachable_records:
            with contextlib.suppress(UnavailableError):
                return await self._client.get_records(key, digests)
        records = await self._client.get_records(key, digests, skips_unreachable=True)
        self.has_unreachable_records |= len(records) < len(digests)
        return records

    async def _copy_manifest(self, number: int, closed: ClosedRound) -> Manifest | None:
        if closed.manifest_digest is None:
            return self._state.unsealed_rounds[number].build_manifest()
        key = SegmentKey("manifest", number)
        roots = list_payload_segments(key, closed.manifest_digest, closed.manifest_base)
        self._records = {
            segment: self._records.get(segment) or await self._copy_segment(segment, digest)
            for segment, digest in roots.items()
        }
        payload = read_stored_payload(
            lambda segment, digests: self._records[segment], key, closed.manifest_digest
        )
        return None if payload is None else msgspec.msgpack.decode(payload, type=Manifest)

    async def _copy_segment(self, key: SegmentKey, root_digest: bytes) -> dict[bytes, bytes]:
        records, digests = {}, [root_digest]
        while batch := digests[: archives.CONCURRENT_REQUEST_COUNT]:
            del digests[: len(batch)]
            responses = await asyncio.gather(*(self._get_records(key, [item]) for item in batch))
            for digest, response in zip(batch, responses, strict=True):
                for record in response:
                    records[digest] = record
                    digests += list_part_digests(record)
                    if key not in self._copied_keys:
                        archives.write_records(self._archive, key, [record])
        self._copied_keys.add(key)
        return records
