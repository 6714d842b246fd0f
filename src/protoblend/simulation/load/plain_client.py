"""A site that speaks plain HTTP, as third-party firmware might.

It sends each request to another node, never sends `after`, repeats uploads, races two contents for
one key, and replays an upload for every round that it missed.
"""

import asyncio
import functools
import random

from protoblend.protocol.blends import decode_blend
from protoblend.protocol.errors import ErrorCode
from protoblend.protocol.messages import CurrentRound
from protoblend.protocol.uploads import (
    Upload,
    create_upload,
    decode_upload,
    encode_canonical,
    encode_upload,
)
from protoblend.simulation.history.recorder import BlendHeading, Recorder
from protoblend.simulation.load.clients import HeldBlend
from protoblend.simulation.load.http_session import (
    DeltaBase,
    RoundRobinSession,
    format_upload_path,
    read_problem_code,
)
from protoblend.simulation.load.schedule import Schedule

_DUPLICATE_PROBABILITY = 0.2
_CONFLICT_PROBABILITY = 0.1
# With 48 offline rounds, 1,500 buses then send about 100,000 requests.
_REPLAY_DUPLICATE_PROBABILITY = 0.55
_FINAL_CODES = (ErrorCode.SEQUENCE_CONFLICT, ErrorCode.ROUND_CLOSED)


class PlainClient:
    """Implements `Client`. Every call retries until it succeeds or is cancelled."""

    def __init__(
        self,
        site_id: str,
        token: str,
        session: RoundRobinSession,
        recorder: Recorder,
        schedule: Schedule,
        *,
        sends_deltas: bool,
    ) -> None:
        self._site_id = site_id
        self._token = token
        self._session = session
        self._recorder = recorder
        self._schedule = schedule
        self._sends_deltas = sends_deltas
        self._random = random.Random(site_id)
        self._round = 0
        self._sequence = 0
        # (round, sequence, body) of the last acknowledged upload.
        self._acknowledged: tuple[int, int, bytes] | None = None

    async def connect(self) -> None:
        await self._refresh_round()

    async def disconnect(self) -> None:
        await self._session.close()

    async def send_upload(self, upload: Upload) -> int:
        body = encode_upload(upload, self._session.media_type)
        await self._refresh_round()
        while True:
            self._sequence += 1
            bodies = [body, *self._choose_concurrent_bodies(upload, body)]
            codes = await asyncio.gather(
                *(self._put_upload(self._round, self._sequence, body) for body in bodies)
            )
            if "" in codes:
                self._acknowledged = (self._round, self._sequence, bodies[codes.index("")])
                return self._round
            await self._refresh_round()

    async def replay_backlog(self, upload: Upload) -> None:
        if self._acknowledged is None:
            return
        await self._put_upload(*self._acknowledged)
        await self._refresh_round()
        body = encode_upload(upload, self._session.media_type)
        for round_number in range(self._acknowledged[0] + 1, self._round):
            for _ in range(1 + (self._random.random() < _REPLAY_DUPLICATE_PROBABILITY)):
                await self._put_upload(round_number, 1, body)

    async def fetch_blend(self) -> HeldBlend | None:
        return (await self._poll_blend())[0]

    async def _poll_blend(self) -> tuple[HeldBlend | None, bool]:
        """Also return whether the blend has expired."""
        attempt = await self._session.send_until_answered(
            self._site_id,
            self._token,
            f"/v1/sites/{self._site_id}/blend",
            final_codes=(ErrorCode.BLEND_EXPIRED,),
        )
        if attempt.status != 200:
            return None, attempt.status == ErrorCode.BLEND_EXPIRED.status
        decode = functools.partial(decode_blend, attempt.body, self._session.media_type)
        return HeldBlend(self._session.decode_answer(attempt, BlendHeading).round, decode), False

    async def wait_for_blend(self, round_number: int) -> HeldBlend | None:
        """Poll from the close on, because a long poll needs `after`. None if it has expired."""
        await self._schedule.wait_for_close(round_number)
        delay_seconds = 0.05
        while True:
            blend, has_expired = await self._poll_blend()
            if blend and blend.round >= round_number:
                return blend
            # Before the close, a 410 is about an earlier round.
            if has_expired and self._round > round_number:
                return None
            if has_expired:
                await self._refresh_round()
            await asyncio.sleep(delay_seconds)
            delay_seconds = min(1.5 * delay_seconds, 1.0)

    async def repeat_read(self) -> None:
        """Ask again, which reaches another node and would expose a stale view there."""
        await self.fetch_blend()

    async def _refresh_round(self) -> None:
        attempt = await self._session.send_until_answered(
            self._site_id, self._token, "/v1/rounds/current"
        )
        current = self._session.decode_answer(attempt, CurrentRound)
        if current.round > self._round:
            self._round, self._sequence = current.round, 0

    async def _put_upload(self, round_number: int, sequence: int, body: bytes) -> str:
        """Return "" for a receipt, or the code of a final refusal."""
        path = format_upload_path(self._site_id, round_number, sequence)
        attempt = await self._session.send_until_answered(
            self._site_id, self._token, path, body, final_codes=_FINAL_CODES, base=self._get_base()
        )
        return read_problem_code(attempt)

    def _get_base(self) -> DeltaBase | None:
        if not self._sends_deltas or self._acknowledged is None:
            return None
        round_number, sequence, body = self._acknowledged
        upload = decode_upload(body, self._session.media_type)
        return DeltaBase(round_number, sequence, encode_canonical(upload))

    def _choose_concurrent_bodies(self, upload: Upload, body: bytes) -> list[bytes]:
        """Return what to send to a second node at once: nothing, a duplicate or other content."""
        draw = self._random.random()
        if draw < _CONFLICT_PROBABILITY:
            prototypes = upload.get_prototypes() * 1.001
            rival = create_upload(
                upload.space, upload.classes, upload.sample_counts, prototypes, upload.tags
            )
            self._recorder.add_content(rival)
            return [encode_upload(rival, self._session.media_type)]
        return [body] if draw < _CONFLICT_PROBABILITY + _DUPLICATE_PROBABILITY else []
