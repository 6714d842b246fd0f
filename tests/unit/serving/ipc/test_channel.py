import asyncio
import random
import socket

import pytest

from protoblend.serving.ipc.channel import Channel
from tests.support.cluster import wait_until


async def test_messages_of_any_size_arrive_whole_and_in_order():
    generator, received = random.Random(0), []
    sender, receiver = Channel(bytes, print), Channel(bytes, received.append)
    for channel, end in zip((sender, receiver), socket.socketpair(), strict=True):
        await channel.connect(end)
    sent = [generator.randbytes(generator.choice([0, 3, 21_000, 700_000])) for _ in range(120)]
    for message in sent:
        sender.send_message(message)
        if generator.random() < 0.2:
            await asyncio.sleep(0)
    await wait_until(lambda: len(received) >= len(sent), interval_seconds=0.01)
    assert received == sent
    sender.close()
    await receiver.closed
    receiver.send_message(b"dropped")
    await asyncio.sleep(0)


@pytest.mark.parametrize("channel_count", [1, 8])
async def test_one_iteration_handles_a_bounded_part_of_a_backlog(channel_count):
    received, counts = [], [0]
    sender, receiver = Channel(int, print), Channel(int, received.append, channel_count)
    for channel, end in zip((sender, receiver), socket.socketpair(), strict=True):
        await channel.connect(end)
    for message in range(100_000):
        sender.send_message(message)
    while counts[-1] < 100_000:
        await asyncio.sleep(0)
        counts.append(len(received))
        assert counts[-1] - counts[-2] <= 600 / channel_count
    assert received == list(range(100_000))
    sender.close()
    await receiver.closed


async def test_a_message_that_cannot_be_encoded_costs_no_other_of_its_frame():
    received = []
    sender, receiver = Channel(int, print), Channel(int, received.append)
    for channel, end in zip((sender, receiver), socket.socketpair(), strict=True):
        await channel.connect(end)
    for message in (1, 1 << 64, 2):
        sender.send_message(message)
    await asyncio.sleep(0)
    sender.close()
    await receiver.closed
    assert received == [1, 2]


async def test_an_error_in_a_backlog_closes_the_channel_and_repeats_no_message():
    def handle_message(message):
        received.append(message)
        if message == 300:
            raise ValueError(message)

    received = []
    sender, receiver = Channel(int, print), Channel(int, handle_message)
    for channel, end in zip((sender, receiver), socket.socketpair(), strict=True):
        await channel.connect(end)
    for message in range(320):
        sender.send_message(message)
    await wait_until(lambda: 300 in received, interval_seconds=0.01)
    sender.send_message(320)
    await asyncio.gather(sender.closed, receiver.closed)
    assert received == list(range(301))


async def test_an_exchange_needs_no_iteration_and_keeps_the_order():
    received = []

    def handle_message(number):
        # A reply can start a pipelined request, which exchanges messages again.
        receiver.exchange_messages()
        received.append(number)

    sender, receiver = Channel(int, print), Channel(int, handle_message)
    for channel, connection in zip((sender, receiver), socket.socketpair(), strict=True):
        await channel.connect(connection)
    for number in range(1000):
        sender.send_message(number)
    sender.exchange_messages()
    for _ in range(4):
        receiver.exchange_messages()
    assert received == list(range(1000))
    sender.send_message(1000)
    await wait_until(lambda: len(received) > 1000, interval_seconds=0.01)
    assert received == list(range(1001))


async def test_messages_wait_until_the_channel_is_connected():
    """A new front end can take a request before its channel to the state process is up."""
    received, sent = [], list(range(40))
    sender, receiver = Channel(int, print), Channel(int, received.append)
    for message in sent:
        sender.send_message(message)
    await asyncio.sleep(0)
    for channel, end in zip((sender, receiver), socket.socketpair(), strict=True):
        await channel.connect(end)
    await wait_until(lambda: len(received) >= len(sent), 5, 0.01)
    assert received == sent
