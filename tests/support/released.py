"""Runs the released version's code, which it extracts from the repository's history."""

import fcntl
import functools
import io
import os
import subprocess
import tarfile
from pathlib import Path

RELEASED_COMMIT = "7f70cfb"
ROOT = Path(__file__).parents[2]


@functools.cache
def extract_released_source():
    """Return the released `src` directory. It persists, and so do its compiled kernels."""
    directory = ROOT / ".tools" / f"released-{RELEASED_COMMIT}"
    directory.mkdir(parents=True, exist_ok=True)
    with (directory / "lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not (directory / "complete").exists():
            archive = subprocess.check_output(["git", "archive", RELEASED_COMMIT, "src"], cwd=ROOT)
            with tarfile.open(fileobj=io.BytesIO(archive)) as files:
                files.extractall(directory, filter="data")
            (directory / "complete").touch()
    return directory / "src"


def create_released_environment(**variables):
    """Return the environment in which this interpreter imports the released `protoblend`."""
    return {**os.environ, "PYTHONPATH": str(extract_released_source()), **variables}
