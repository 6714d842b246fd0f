import errno
import os

import pytest

from protoblend.rounds.board_file import BoardFile
from protoblend.runtime.memory import create_memory_file
from protoblend.serving.ipc.payload_buffer import PayloadBuffer, PayloadReader


def test_boards_and_payload_buffers_work_on_a_python_without_memfd_create(monkeypatch):
    monkeypatch.delattr(os, "memfd_create", raising=False)
    board = BoardFile()
    assert os.pread(board.descriptor, 5, board.append_parts([b"blend"])) == b"blend"
    assert not os.get_inheritable(board.descriptor)
    handle = PayloadBuffer().add_payload(b"payload")
    assert PayloadReader().read_payloads([(b"digest", handle)]) == {b"digest": b"payload"}


def test_a_refused_memory_file_raises_the_error_of_the_system_call():
    with pytest.raises(OSError, match="Invalid argument") as raised:
        create_memory_file("n" * 250)
    assert raised.value.errno == errno.EINVAL
