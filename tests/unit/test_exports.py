import ast
import subprocess
import sys
from pathlib import Path

import pytest

import protoblend

SERVER_MODULES = {"numba", "llvmlite", "uvloop", "cryptography", "aiohttp.web", "typer", "rich"}
SERVER_MODULES |= {"prometheus_client", "protoblend.node", "protoblend.aggregation"}


def list_loaded_modules(statement):
    command = [sys.executable, "-c", f"{statement}; import sys; print(*sys.modules)"]
    return set(subprocess.check_output(command, text=True).split())


def test_import_loads_no_dependency():
    assert not list_loaded_modules("import protoblend") & {"numpy", "aiohttp", *SERVER_MODULES}


def test_site_exports_load_no_server_dependency():
    names = ", ".join(name for name in protoblend.__all__ if name != "aggregate")
    modules = list_loaded_modules(f"from protoblend import {names}")
    assert "protoblend.site.client.asynchronous" in modules
    assert not modules & SERVER_MODULES


def test_type_checkers_see_the_same_exports():
    tree = ast.parse(Path(protoblend.__file__).read_text())
    declared = {node.asname for node in ast.walk(tree) if isinstance(node, ast.alias)} - {None}
    declared.remove("__version__")
    assert declared == set(protoblend.__all__)
    assert all(callable(getattr(protoblend, name)) for name in declared)


def test_unknown_name_is_an_attribute_error():
    with pytest.raises(AttributeError, match="no attribute 'Missing'"):
        protoblend.Missing  # noqa: B018


def test_invalid_upload_is_a_value_error():
    with pytest.raises(ValueError, match=r"sample_counts\[0\] is 2"):
        protoblend.create_upload("space", [1], [2], [[0.5]])
