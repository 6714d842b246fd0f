"""What a simulated site needs from its client, and the SDK as one such client."""

import contextlib
from collections.abc import Awaitable, Callable
from typing import NamedTuple, Protocol, TypeVar

from protoblend.protocol.blends import Blend
from protoblend.protocol.uploads import Upload
from protoblend.site.client.asynchronous import AsyncSiteClient
from protoblend.site.errors import ClusterUnavailableError

_Result = TypeVar("_Result")


class HeldBlend(NamedTuple):
    round: int
    # Decoding a JSON blend is slow, so it waits until the site model needs it.
    decode: Callable[[], Blend]


class Client(Protocol):
    """Every call retries until it succeeds or is cancelled."""

    async def connect(self) -> None: ...

    async def disconnect(self) -> None: ...

    async def send_upload(self, upload: Upload) -> int:
        """Return the round of the receipt."""

    async def replay_backlog(self, upload: Upload) -> None:
        """Send whatever this kind of client queues while it is offline."""

    async def fetch_blend(self) -> HeldBlend | None: ...

    async def wait_for_blend(self, round_number: int) -> HeldBlend | None: ...

    async def repeat_read(self) -> None:
        """Make whatever request this kind of client makes after it has received a blend."""


class SdkClient:
    """Implements `Client` as an application would: it calls the SDK again after a timeout."""

    def __init__(self, client: AsyncSiteClient) -> None:
        self._client = client

    async def connect(self) -> None:
        await _call_until_available(self._client.get_current_round)

    async def disconnect(self) -> None:
        await self._client.disconnect()

    async def send_upload(self, upload: Upload) -> int:
        return (await _call_until_available(lambda: self._client.send_upload(upload))).round

    async def replay_backlog(self, upload: Upload) -> None:
        """The SDK queues nothing while it is offline."""

    async def fetch_blend(self) -> HeldBlend | None:
        blend = await _call_until_available(self._client.fetch_blend)
        return _hold_blend(blend) if blend else None

    async def wait_for_blend(self, round_number: int) -> HeldBlend:
        return _hold_blend(await _call_until_available(self._client.wait_for_blend))

    async def repeat_read(self) -> None:
        """The SDK reads each blend once."""


def _hold_blend(blend: Blend) -> HeldBlend:
    return HeldBlend(blend.round, lambda: blend)


async def _call_until_available(call: Callable[[], Awaitable[_Result]]) -> _Result:
    while True:
        with contextlib.suppress(ClusterUnavailableError):
            return await call()
