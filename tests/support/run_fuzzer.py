"""Runs one target of `fuzzing` under atheris. Further arguments go to libFuzzer."""

import sys
import tempfile
from pathlib import Path

import atheris

with atheris.instrument_imports(include=["protoblend"]):
    from tests.support.fuzzing import TARGETS

target = TARGETS[sys.argv[1]]
with tempfile.TemporaryDirectory() as corpus_directory:
    for index, seed in enumerate(target.seeds):
        Path(corpus_directory, str(index)).write_bytes(seed)
    atheris.Setup([sys.argv[0], corpus_directory, *sys.argv[2:]], target.check)
    atheris.Fuzz()
