"""Runs a released version's code, which it extracts from the repository's history."""

import fcntl
import functools
import io
import os
import subprocess
import sys
import tarfile
from pathlib import Path

RELEASED_COMMITS = {
    "0.1.0": "7f70cfb",
    "0.2.0": "c976f8a",
    "0.3.0": "43b5fc9",
    "0.3.1": "a183d6f6",
    "0.4.0": "fa35f7f7",
}
ROOT = Path(__file__).parents[2]


@functools.cache
def extract_released_source(version):
    """Return the `src` directory of `version`. It persists, and so do its compiled kernels."""
    commit = RELEASED_COMMITS[version]
    directory = ROOT / ".tools" / f"released-{commit}"
    directory.mkdir(parents=True, exist_ok=True)
    with (directory / "lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not (directory / "complete").exists():
            archive = subprocess.check_output(["git", "archive", commit, "src"], cwd=ROOT)
            with tarfile.open(fileobj=io.BytesIO(archive)) as files:
                files.extractall(directory, filter="data")
            (directory / "complete").touch()
    return directory / "src"


def create_released_environment(version, **variables):
    """Return the environment in which this interpreter imports `protoblend` of `version`."""
    return {**os.environ, "PYTHONPATH": str(extract_released_source(version)), **variables}


def compile_released_kernels(version):
    """Fill the kernel cache of `version`, which every node of its first cluster would compile."""
    program = "import protoblend.aggregation.golden as golden; golden.verify_golden_digest()"
    environment = create_released_environment(version)
    subprocess.run([sys.executable, "-c", program], env=environment, check=True)
