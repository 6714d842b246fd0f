import asyncio
from unittest.mock import AsyncMock, Mock

from protoblend.delivery.blend_fetcher import BlendFetcher, BlendKey
from protoblend.protocol.admin import NodeAddress
from protoblend.protocol.errors import UnavailableError

OWNER = NodeAddress(name="owner", host="localhost", port=1, peer_port=2)


class FakeNodeClient:
    """Holds the blends of even sites, and returns each one's key instead."""

    def __init__(self, is_unresponsive=False):
        self.is_unresponsive = is_unresponsive
        self.call_count = 0

    async def call(self, address, method, keys, response_type, timeout_seconds):
        self.call_count += 1
        await asyncio.sleep(0)
        if self.is_unresponsive:
            raise UnavailableError("timeout")
        return [None if int(key.site_id) % 2 else key for key in keys]


async def fetch_blends(fetcher, keys):
    calls = (fetcher.fetch_blend(key, OWNER) for key in keys)
    return await asyncio.gather(*calls, return_exceptions=True)


async def test_concurrent_requests_share_calls_and_get_their_own_blends():
    client, keys = FakeNodeClient(), [BlendKey(7, str(index)) for index in range(1200)]
    results = await fetch_blends(BlendFetcher(client), keys)
    assert results[::2] == keys[::2]
    assert {type(result) for result in results[1::2]} == {UnavailableError}
    assert client.call_count == 3


async def test_one_timeout_releases_every_queued_request():
    client, keys = FakeNodeClient(is_unresponsive=True), [BlendKey(7, "0")] * 1200
    fetcher = BlendFetcher(client)
    assert {type(result) for result in await fetch_blends(fetcher, keys)} == {UnavailableError}
    assert client.call_count == 1
    client.is_unresponsive = False
    assert await fetch_blends(fetcher, keys[:1]) == keys[:1]


async def test_an_unexpected_error_releases_every_queued_request():
    fetcher = BlendFetcher(Mock(call=AsyncMock(side_effect=KeyError("injected"))))
    results = await asyncio.wait_for(fetch_blends(fetcher, [BlendKey(7, "0")] * 600), 10)
    assert {type(result) for result in results} == {UnavailableError}
