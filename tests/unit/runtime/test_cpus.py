import os

import pytest

from protoblend.runtime import cpus

V1_FILES = {"cpu,cpuacct/cpu.cfs_period_us": "100000\n"}


@pytest.mark.parametrize(
    ("own_cgroups", "files", "expected_count"),
    [
        ("0::/\n", {}, 64),
        ("0::/\n", {"cpu.max": "max 100000\n"}, 64),
        ("0::/\n", {"cpu.max": "200000 100000\n"}, 2),
        ("0::/\n", {"cpu.max": "10000 100000\n"}, 1),
        ("0::/\n", {"cpu.max": "12800000 100000\n"}, 64),
        ("0::/a/b:c\n", {"a/cpu.max": "250000 100000\n", "a/b:c/cpu.max": "max 100000\n"}, 3),
        ("0::/a\n", {"b/cpu.max": "100000 100000\n"}, 64),
        ("2:cpu,cpuacct:/docker/1\n", V1_FILES | {"cpu,cpuacct/cpu.cfs_quota_us": "400000\n"}, 4),
        ("2:cpu,cpuacct:/\n1:pids:/\n", V1_FILES | {"cpu,cpuacct/cpu.cfs_quota_us": "-1\n"}, 64),
    ],
)
def test_cpu_count_respects_the_quota(tmp_path, monkeypatch, own_cgroups, files, expected_count):
    for name, content in (files | {"own": own_cgroups}).items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(content)
    monkeypatch.setattr(cpus, "_CGROUP_ROOT", tmp_path)
    monkeypatch.setattr(cpus, "_OWN_CGROUPS_PATH", tmp_path / "own")
    monkeypatch.setattr(os, "sched_getaffinity", lambda pid: set(range(64)))
    assert cpus.get_cpu_count() == expected_count
