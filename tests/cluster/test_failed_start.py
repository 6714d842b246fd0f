"""A node whose child can never start exits with the cause. It waits for one that can."""

import os
import signal

import pytest

from tests.support.cluster import find_children, wait_until

# Fails each start of one child's module while the file `is_broken` exists.
HOOK = """
import os, sys

def fail_module(event, arguments):
    if event == "exec" and getattr(arguments[0], "co_filename", "").endswith("/{package}/main.py"):
        if os.path.exists(os.path.join(os.path.dirname(__file__), "is_broken")):
            raise {error}

sys.addaudithook(fail_module)
"""
IMPORT_ERROR = "ImportError('no libexample')"


def start_node(start_cluster, directory, package, error):
    (directory / "sitecustomize.py").write_text(HOOK.format(package=package, error=error))
    local = start_cluster(1, start=False)
    search_path = filter(None, [str(directory), os.environ.get("PYTHONPATH")])
    assert local.start_node("node1", {"PYTHONPATH": os.pathsep.join(search_path)})
    return local


@pytest.mark.parametrize(
    ("package", "name"),
    [("frontend", "front end"), ("storage", "storage process"), ("compute", "compute process")],
)
async def test_a_child_that_cannot_be_imported_ends_the_start(
    start_cluster, tmp_path, package, name
):
    (tmp_path / "is_broken").touch()
    local = start_node(start_cluster, tmp_path, package, IMPORT_ERROR)
    assert await wait_until(lambda: local.get_exit_status("node1")) == 1
    lines = local.get_log_path("node1").read_text().splitlines()
    assert f"the {name} cannot start: ImportError: no libexample" in lines[-1]


@pytest.mark.parametrize(
    ("error", "has_started"), [("OSError(28, 'no libexample')", False), (IMPORT_ERROR, True)]
)
async def test_a_failure_that_can_pass_keeps_the_node(start_cluster, tmp_path, error, has_started):
    """An import fails for a moment while packages are being installed."""
    if not has_started:
        (tmp_path / "is_broken").touch()
    local = start_node(start_cluster, tmp_path, "frontend", error)
    if has_started:
        local.wait_until_ready()
        (tmp_path / "is_broken").touch()
        for pid in find_children(local.get_pid("node1"), "frontend"):
            os.kill(pid, signal.SIGKILL)
    await wait_until(lambda: local.get_log_path("node1").read_text().count("with status 1") > 4)
    (tmp_path / "is_broken").unlink()
    local.wait_until_ready()
