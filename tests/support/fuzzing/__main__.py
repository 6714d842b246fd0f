"""Runs one target under atheris. Further arguments go to libFuzzer."""

import sys
import tempfile
from pathlib import Path

import atheris

from tests.support.fuzzing import load_targets

with atheris.instrument_imports(include=["protoblend"]):
    target = load_targets()[sys.argv[1]]

with tempfile.TemporaryDirectory() as corpus_directory:
    for index, seed in enumerate(target.seeds):
        Path(corpus_directory, str(index)).write_bytes(seed)
    atheris.Setup([sys.argv[0], corpus_directory, *sys.argv[2:]], target.check)
    atheris.Fuzz()
