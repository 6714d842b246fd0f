"""No state of the kernel cache fails a kernel, and only `native` uses Numba."""

import re
from pathlib import Path

import pytest

from protoblend import aggregation
from protoblend.aggregation.native import cache
from protoblend.aggregation.native.jit import compile_kernel


def add_one(value):
    return value + 1


def run_kernel():
    """Run a new copy of a kernel, and return whether it came from the cache."""
    kernel = compile_kernel(add_one)
    assert kernel(41) == 42
    return bool(kernel.__self__.stats.cache_hits)


@pytest.mark.parametrize(
    "damage",
    [
        lambda content: b"",
        lambda content: content[: len(content) // 2],
        lambda content: bytes(len(content)),
        lambda content: content[:500] + bytes([content[500] ^ 1]) + content[501:],
    ],
    ids=["empty", "truncated", "zeroed", "flipped-bit"],
)
def test_damaged_file_is_replaced(monkeypatch, tmp_path, damage):
    monkeypatch.setenv("NUMBA_CACHE_DIR", str(tmp_path))
    assert not run_kernel()
    (path,) = tmp_path.iterdir()
    path.write_bytes(damage(path.read_bytes()))
    assert [run_kernel(), run_kernel()] == [False, True]


@pytest.mark.parametrize("has_home", [True, False])
def test_read_only_install(monkeypatch, tmp_path, has_home):
    # Not even root can create a directory below a file.
    unwritable_directory = tmp_path / "file"
    unwritable_directory.touch()
    monkeypatch.delenv("NUMBA_CACHE_DIR", raising=False)
    monkeypatch.setattr(cache, "_SOURCE_DIRECTORY", unwritable_directory)
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path if has_home else unwritable_directory))
    assert [run_kernel(), run_kernel()] == [False, has_home]


def test_only_the_native_package_imports_numba():
    root = Path(aggregation.__file__).parents[1]
    pattern = re.compile(r"^\s*(from|import) (numba|llvmlite)\b", re.MULTILINE)
    directories = {path.parent for path in root.rglob("*.py") if pattern.search(path.read_text())}
    assert directories == {root / "aggregation" / "native"}
