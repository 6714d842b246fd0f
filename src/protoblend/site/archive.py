"""Versioned `.npz` files of plain arrays, written atomically and read without pickle."""

import tokenize
import zipfile
import zlib
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

from protoblend.runtime.files import open_atomically

Arrays = dict[str, NDArray[Any]]
T = TypeVar("T")

# What NumPy, `zipfile` and its decompressors raise for a damaged `.npz` file.
ARCHIVE_ERRORS = (
    ValueError,
    TypeError,
    EOFError,
    OSError,
    MemoryError,
    OverflowError,
    RuntimeError,
    SyntaxError,
    tokenize.TokenError,
    zipfile.BadZipFile,
    zlib.error,
)


def write_archive(
    path: str | Path, format_name: str, arrays: Mapping[str, Any], version: int = 1
) -> None:
    """Replace `path`, so that a power loss leaves the old file or the new one. Mode is 0600."""
    with open_atomically(Path(path)) as file:
        np.savez(file, format=format_name, format_version=version, **arrays)


def read_archive(
    path: str | Path, format_name: str, parse: Callable[[Arrays], T], max_version: int = 1
) -> T:
    """Return `parse(arrays)`. Raises `ValueError` if the file has another format or is corrupt."""
    with open(path, "rb") as file:
        try:
            with np.lib.npyio.NpzFile(file, allow_pickle=False) as archive:
                arrays = dict(archive)
            if str(arrays["format"]) != format_name:
                raise ValueError(f"its format is {str(arrays['format'])!r}")
            if not 1 <= int(arrays["format_version"]) <= max_version:
                raise ValueError(
                    f"format_version is {arrays['format_version']}; expected 1 to {max_version}"
                )
            return parse(arrays)
        except KeyError as error:
            raise ValueError(f"{path} is not a {format_name} file: no array {error}") from None
        except ARCHIVE_ERRORS as error:
            raise ValueError(f"{path} is not a {format_name} file: {error}") from None


def add_prefix(prefix: str, arrays: Arrays) -> Arrays:
    """Return `arrays` under the names `prefix.name`."""
    return {f"{prefix}.{name}": array for name, array in arrays.items()}


def select_prefix(prefix: str, arrays: Arrays) -> Arrays:
    """Invert `add_prefix`, and leave out all other arrays."""
    return {
        name.removeprefix(f"{prefix}."): array
        for name, array in arrays.items()
        if name.startswith(f"{prefix}.")
    }
