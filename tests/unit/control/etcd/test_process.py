import asyncio

import pytest

from protoblend.config.node import ConfigError, load_node_bundle
from protoblend.control.etcd.process import EtcdProcess, find_etcd_program
from tests.support.cluster import create_test_cluster


def create_bundle(directory, version):
    """Return a bundle whose etcd reports `version`, and writes its flags to a file."""
    program = directory / "etcd"
    program.write_text(f'#!/bin/sh\necho "etcd Version: {version}"\necho "$@" > "$0.flags"\n')
    program.chmod(0o700)
    local = create_test_cluster(directory / "cluster", node_options={"etcd_program": str(program)})
    return load_node_bundle(local.cluster.get_bundle_directory("node1"))


@pytest.mark.parametrize(
    ("version", "prefix"),
    [("3.4.23", "experimental-"), ("3.5.21", "experimental-"), ("3.6.0", ""), ("3.10.1", "")],
)
async def test_a_renamed_flag_follows_the_version(tmp_path, version, prefix):
    process = EtcdProcess(create_bundle(tmp_path, version), tmp_path, {}, is_new=True)
    while process.get_exit_status() is None:
        await asyncio.sleep(0.01)
    flags = (tmp_path / "etcd.flags").read_text().split()
    expected = [f"--{prefix}peer-skip-client-san-verification=true"]
    assert [flag for flag in flags if "san-verification" in flag] == expected


@pytest.mark.parametrize("version", ["3.3.25", "3.4.7", "3.5.0", "3.5.5"])
def test_a_version_without_learners_or_with_a_corruption_bug_is_refused(tmp_path, version):
    with pytest.raises(ConfigError, match=rf"{version}'; expected etcd 3\.4\.8 or newer"):
        find_etcd_program(create_bundle(tmp_path, version))
