"""Compiled kernels on disk. The cache only saves time: no state of it can fail a kernel.

Numba's own cache raises on a damaged file or a read-only install, would execute damaged machine
code, and ignores changes to the other files that a kernel uses.
"""

import contextlib
import hashlib
import os
import pickle
import sys
from pathlib import Path
from typing import Any

import llvmlite.binding
import numba
from numba.core import caching, compiler, serialize

from protoblend.runtime.files import PUBLIC_MODE, write_file

_SOURCE_DIRECTORY = Path(__file__).parents[1]
# Kernels also embed the constants of `limits.py`. They use nothing from `golden.py`.
_SOURCE_PATHS = [
    *sorted(path for path in _SOURCE_DIRECTORY.rglob("*.py") if path.name != "golden.py"),
    _SOURCE_DIRECTORY.parent / "protocol" / "limits.py",
]
_BUILD_DIGEST = hashlib.sha256(
    b"".join(path.read_bytes() for path in _SOURCE_PATHS)
    + f"{numba.__version__} {llvmlite.__version__} {sys.version}".encode()
).hexdigest()
_CHECKSUM_SIZE_BYTES = hashlib.sha256().digest_size


class KernelCache(caching.NullCache):  # type: ignore[misc]
    """One file for each signature and CPU of the kernel `name`: a checksum, then the payload."""

    def __init__(self, name: str) -> None:
        self._name = name

    def load_overload(self, signature: Any, context: Any) -> Any:
        """Return the compiled kernel, or None if no directory has an intact file for it."""
        for path in self._list_paths(signature, context.codegen()):
            with contextlib.suppress(OSError):
                content = path.read_bytes()
                payload = content[_CHECKSUM_SIZE_BYTES:]
                if content[:_CHECKSUM_SIZE_BYTES] == _compute_checksum(path, payload):
                    return compiler.CompileResult._rebuild(context, *pickle.loads(payload))
        return None

    def save_overload(self, signature: Any, result: Any) -> None:
        """Write the compiled kernel to the first writable directory, if there is one."""
        # Such code contains addresses that are valid only in this process.
        if result.library.has_dynamic_globals:
            return
        (name, kind, (object_code, bitcode)), *fields = result._reduce()
        payload = serialize.dumps(((name, kind, (object_code, _strip_bitcode(bitcode))), *fields))
        for path in self._list_paths(signature, result.codegen):
            with contextlib.suppress(OSError):
                path.parent.mkdir(parents=True, exist_ok=True)
                write_file(path, _compute_checksum(path, payload) + payload, PUBLIC_MODE)
                return

    def _list_paths(self, signature: Any, codegen: Any) -> list[Path]:
        key = repr((_BUILD_DIGEST, tuple(map(str, signature)), codegen.magic_tuple()))
        name = f"{self._name}-{hashlib.sha256(key.encode()).hexdigest()[:24]}.kernel"
        return [directory / name for directory in _list_directories()]


def _strip_bitcode(bitcode: bytes) -> bytes:
    """Keep only the names that `bitcode` defines, by which Numba finds the machine code.

    The rest serves calls from other kernels, and would take 20 MB in a node.
    """
    module = llvmlite.binding.parse_bitcode(bitcode)
    values = *module.functions, *module.global_variables
    lines = [f'@"{value.name}" = global i8 0' for value in values if not value.is_declaration]
    return bytes(llvmlite.binding.parse_assembly("\n".join(lines)).as_bitcode())


def _list_directories() -> list[Path]:
    """Return the cache directories in order of preference."""
    if directory := os.environ.get("NUMBA_CACHE_DIR"):
        return [Path(directory)]
    user_directory = Path(os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache"))
    directories = [_SOURCE_DIRECTORY / "__pycache__", user_directory / "protoblend"]
    # `expanduser` returns a relative path for a user without a home directory.
    return [directory for directory in directories if directory.is_absolute()]


def _compute_checksum(path: Path, payload: bytes) -> bytes:
    return hashlib.sha256(path.name.encode() + payload).digest()
