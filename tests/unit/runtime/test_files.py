import subprocess
import sys

from protoblend.runtime.files import open_atomically, write_file

KILLED_WRITER = """
import os, pathlib, signal, sys
from protoblend.runtime.files import open_atomically
with open_atomically(pathlib.Path(sys.argv[1])) as file:
    file.write(b"new")
    file.flush()
    os.kill(os.getpid(), signal.SIGKILL)
"""


def test_next_write_deletes_the_temporary_file_of_a_killed_writer(tmp_path):
    write_file(tmp_path / "first", b"old")
    subprocess.run([sys.executable, "-c", KILLED_WRITER, tmp_path / "first"], check=False)
    assert len(list(tmp_path.iterdir())) == 2
    write_file(tmp_path / "second", b"other")
    contents = {path.name: path.read_bytes() for path in tmp_path.iterdir()}
    assert contents == {"first": b"old", "second": b"other"}


def test_temporary_file_of_a_live_writer_is_kept(tmp_path):
    with open_atomically(tmp_path / "file") as file:
        file.write(b"outer")
        write_file(tmp_path / "file", b"inner")
    assert [path.read_bytes() for path in tmp_path.iterdir()] == [b"outer"]
