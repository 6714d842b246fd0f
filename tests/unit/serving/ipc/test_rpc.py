import asyncio
import socket

import pytest

from protoblend.protocol.errors import ErrorCode, ProblemError, UnavailableError
from protoblend.serving.ipc.rpc import RpcChannel


async def connect_channels(answer):
    channels = [RpcChannel(name, bytes, answer) for name in ("child", "parent")]
    for channel, connection in zip(channels, socket.socketpair(), strict=True):
        await channel.connect(connection)
    return channels


async def test_concurrent_calls_of_both_ends_get_their_own_results():
    async def answer(request):
        await asyncio.sleep(0.01 * (len(request) % 3))
        return request[::-1]

    channels = await connect_channels(answer)
    requests = [bytes(range(count)) * 40 * count for count in range(100)]
    calls = (channels[len(request) % 7 % 2].call(request, bytes) for request in requests)
    assert await asyncio.gather(*calls) == [request[::-1] for request in requests]


@pytest.mark.parametrize(
    ("error", "error_type", "code"),
    [
        (ProblemError(ErrorCode.DISK_FULL, "full"), ProblemError, ErrorCode.DISK_FULL),
        (UnavailableError("down"), UnavailableError, ErrorCode.UNAVAILABLE),
        (KeyError("bug"), ProblemError, ErrorCode.INTERNAL_ERROR),
    ],
)
async def test_an_error_reaches_the_caller(error, error_type, code):
    async def answer(request):
        raise error

    with pytest.raises(error_type) as raised:
        await (await connect_channels(answer))[0].call(b"", bytes)
    assert raised.value.code is code


@pytest.mark.parametrize("event", ["cancel", "close", "invalid request"])
async def test_an_answer_is_cancelled_once_nobody_waits_for_it(event):
    is_started, is_cancelled = asyncio.Event(), asyncio.Event()

    async def answer(request):
        is_started.set()
        try:
            await asyncio.Future()
        finally:
            is_cancelled.set()

    channel, _ = await connect_channels(answer)
    call = asyncio.create_task(channel.call(b"", bytes))
    await is_started.wait()
    if event == "cancel":
        call.cancel()
    else:
        if event == "close":
            channel.close()
        for each in (channel.call(["no bytes"], bytes), call):
            with pytest.raises(UnavailableError, match="child: the connection was closed"):
                await each
    await asyncio.wait_for(is_cancelled.wait(), 10)
