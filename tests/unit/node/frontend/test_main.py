import contextlib
import socket
from unittest.mock import Mock

from protoblend.node.frontend import main
from protoblend.node.frontend.blend_api import BlendApi


async def test_a_poll_is_sent_for_its_check_before_the_next_handshake(monkeypatch):
    """Under a flood, each iteration of the loop has handshakes, and clients have short timeouts."""
    own_end, state_end = socket.socketpair()
    server, frames = Mock(_blends=BlendApi(Mock(), 60.0), _exchange_time=0), []

    def start_handshake(*arguments):
        with contextlib.suppress(BlockingIOError):
            frames.append(state_end.recv(4096, socket.MSG_DONTWAIT))
        return Mock()

    monkeypatch.setattr(main, "TlsTransport", start_handshake)
    with state_end, contextlib.closing(server._blends.channel) as channel:
        await channel.connect(own_end)
        server._blends.start_poll(Mock(get_header=lambda name: "Bearer token"), "bus-7", 0, 0.0, 0)
        main.FrontEndServer._start_connection(server, Mock())
    assert b"bus-7" in b"".join(frames)
