"""A command that exits with 0 has written all of its output."""

import os
import subprocess
import sys

import pytest

SIZE_BYTES = 1 << 20
# Runs the real entry point with a command that writes more than a pipe holds.
PROGRAM = """
import sys
from protoblend.cli import main
main.create_app = lambda **options: lambda **options: {}
main.main()
"""


@pytest.mark.parametrize("is_unbuffered", [False, True])
@pytest.mark.parametrize(
    "statement",
    [f"sys.stdout.buffer.write(b'x' * {SIZE_BYTES})", f"print('x' * {SIZE_BYTES}, end='')"],
)
def test_a_short_write_to_a_pipe_is_continued(statement, is_unbuffered):
    read_descriptor, write_descriptor = os.pipe()
    os.set_blocking(write_descriptor, False)
    environment = {**os.environ, "PYTHONUNBUFFERED": "1" * is_unbuffered}
    command = [sys.executable, "-c", PROGRAM.format(statement)]
    with subprocess.Popen(command, stdout=write_descriptor, env=environment) as process:
        os.close(write_descriptor)
        with open(read_descriptor, "rb") as pipe:
            assert len(pipe.read()) == SIZE_BYTES
    assert process.returncode == 0
