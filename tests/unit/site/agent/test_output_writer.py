import errno
import os
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from protoblend.site.agent import output_writer
from protoblend.site.agent.output_writer import OutputWriter

LINES = [f"{index:099}\n" for index in range(3000)]


@pytest.fixture
def pipe():
    read_descriptor, write_descriptor = os.pipe()
    with open(read_descriptor) as reader, open(write_descriptor, "w") as stream:
        yield reader, stream


def write_lines(stream, *, has_live_input, before_exit=lambda: None):
    with stream, OutputWriter(stream, has_live_input=has_live_input) as writer:
        for line in LINES:
            writer.write_lines(line)
        before_exit()


@pytest.mark.parametrize("is_blocking", [False, True])
def test_file_input_waits_for_the_reader(pipe, monkeypatch, is_blocking):
    monkeypatch.setattr(output_writer, "MAX_BUFFER_BYTES", 1000)
    monkeypatch.setattr(output_writer, "STALL_TIMEOUT_SECONDS", 0)
    os.set_blocking(pipe[1].fileno(), is_blocking)
    with ThreadPoolExecutor() as executor:
        future = executor.submit(write_lines, pipe[1], has_live_input=False)
        assert pipe[0].readlines() == LINES
    future.result()


def test_stalled_reader_loses_whole_lines_and_causes_an_error(pipe, monkeypatch):
    monkeypatch.setattr(output_writer, "MAX_BUFFER_BYTES", 1000)
    monkeypatch.setattr(output_writer, "STALL_TIMEOUT_SECONDS", 0.01)
    lines = []
    thread = threading.Thread(target=lambda: lines.extend(pipe[0]))
    with pytest.raises(OSError, match="output lines were not written") as caught:
        write_lines(pipe[1], has_live_input=True, before_exit=thread.start)
    thread.join()
    assert lines == sorted(set(lines) & set(LINES))
    assert caught.value.strerror.startswith(f"{len(LINES) - len(lines):,} ")


def test_write_continues_within_a_line_once_the_disk_has_space(tmp_path, monkeypatch):
    stream, write = (tmp_path / "counts").open("w"), os.write
    has_failed, has_space = threading.Event(), threading.Event()

    def write_to_small_disk(descriptor, content):
        if has_space.is_set() or descriptor != stream.fileno():
            return write(descriptor, content)
        if not os.fstat(descriptor).st_size:
            return write(descriptor, content[:7])
        has_failed.set()
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(os, "write", write_to_small_disk)
    write_lines(
        stream, has_live_input=True, before_exit=lambda: has_failed.wait(60) and has_space.set()
    )
    assert (tmp_path / "counts").read_text() == "".join(LINES)


def test_closed_reader_is_an_error(pipe):
    pipe[0].close()
    with pytest.raises(BrokenPipeError):
        write_lines(pipe[1], has_live_input=True)
