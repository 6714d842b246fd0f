"""The package `protoblend-site`, built and installed outside the checkout."""

import csv
import json
import os
import signal
import subprocess
import sys
import tomllib

import numpy as np
import pytest

from tests.compatibility import released_files
from tests.support.agent_rows import draw_features, format_rows
from tests.support.cluster import run_cli, run_cli_json
from tests.support.released import ROOT

PACKAGE_DIRECTORY = ROOT / "packaging/site"


def run_program(*command, **options):
    result = subprocess.run(list(map(str, command)), capture_output=True, text=True, **options)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


@pytest.fixture(scope="module")
def wheel_path(tmp_path_factory):
    directory = tmp_path_factory.mktemp("wheel")
    run_program("uv", "build", PACKAGE_DIRECTORY, "--python", sys.executable, "-o", directory)
    return next(directory.glob("*.whl"))


@pytest.fixture(scope="module")
def program_directory(tmp_path_factory, wheel_path):
    directory = tmp_path_factory.mktemp("device")
    run_program("uv", "venv", "--python", sys.executable, directory)
    run_program("uv", "pip", "install", "--python", directory, "--only-binary=:all:", wheel_path)
    return directory / "bin"


@pytest.mark.parametrize("libc", ["manylinux_2_28", "unknown-linux-musl"])
@pytest.mark.parametrize("processor", ["x86_64", "aarch64"])
def test_dependencies_have_wheels(wheel_path, processor, libc):
    command = "uv", "pip", "compile", "-", "--only-binary=:all:", "--python", sys.executable
    packages = run_program(*command, f"--python-platform={processor}-{libc}", input=str(wheel_path))
    assert "numpy==" in packages
    assert "numba" not in packages


def test_requirements_are_those_of_the_full_package():
    def read_requirements(directory):
        project = tomllib.loads((directory / "pyproject.toml").read_text())["project"]
        extras = project.get("optional-dependencies", {}).values()
        return set(project["dependencies"]).union(*extras)

    differences = read_requirements(PACKAGE_DIRECTORY) - read_requirements(ROOT)
    assert [requirement.split(">")[0] for requirement in differences] == ["typer-slim"]


def test_the_full_package_excludes_uvloop_releases_that_close_a_descriptor_twice():
    dependencies = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]["dependencies"]
    (requirement,) = (item for item in dependencies if item.startswith("uvloop>="))
    assert tuple(map(int, requirement.removeprefix("uvloop>=").split("."))) >= (0, 23)


def test_every_site_export_loads(program_directory):
    program = "from protoblend import *; import protoblend as p; assert not hasattr(p, 'aggregate')"
    assert run_program(
        program_directory / "python", "-Ic", f"{program}; print(p.__file__)"
    ).startswith(str(program_directory.parent))


def test_agent_uploads_and_counts(program_directory, embedded_cluster, tmp_path):
    cluster, counts = embedded_cluster.cluster, [0, 1, 2, 3, 4]
    tokens = run_cli_json("sites", "enroll", "--cluster", cluster.directory, "low")
    for rows in (
        released_files.format_labelled_rows("low"),
        released_files.format_rows(counts, seed=9, is_labelled=False),
    ):
        output = run_program(
            program_directory / "protoblend",
            *released_files.list_agent_arguments(cluster, "low", tmp_path),
            input=rows,
            env={**os.environ, "PROTOBLEND_TOKEN": tokens["low"]},
        )
    assert [int(row["count"]) for row in csv.DictReader(output.splitlines())] == counts
    run_cli("rounds", "close", "--cluster", cluster.directory)
    assert run_cli_json("rounds", "verify", "--cluster", cluster.directory)["site_count"] == 1


def test_door_counter_file_corrects_a_running_agent(program_directory, embedded_cluster, tmp_path):
    cluster, program = embedded_cluster.cluster, program_directory / "protoblend"
    token = run_cli_json("sites", "enroll", "--cluster", cluster.directory, "shop")["shop"]
    command = [program, "site", "run", "--site-id", "shop", "--url", cluster.urls[0]]
    command += ["--ca", cluster.ca_path, "--state", tmp_path, "--format", "jsonl"]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    counts, start_time = np.repeat(np.arange(6), 10), 1_800_000_000

    def count_rows(agent, hour):
        times = start_time + 3600 * hour + 30 * np.arange(len(counts))
        print(format_rows(draw_features(counts, hour), time=times), file=agent.stdin, flush=True)
        return np.array([json.loads(agent.stdout.readline())["count"] for _ in counts])

    def import_labels(hour):
        lines = "".join(f"{start_time + 3600 * hour + 300 * n},{n}\n" for n in range(6))
        options = {"input": "time,label\n" + lines}
        return run_program(program, "site", "label", "-", "--state", tmp_path, **options)

    with subprocess.Popen(command, env=os.environ | {"PROTOBLEND_TOKEN": token}, **pipes) as agent:
        agent.stdin.write(format_rows(draw_features([0] * 6, 9), [0] * 6, time=[start_time] * 6))
        assert np.abs(count_rows(agent, 0) - counts).mean() > 1
        assert import_labels(0) == "6 of 6 labels matched 60 recorded rows. 60 samples changed.\n"
        assert count_rows(agent, 1).tolist() == counts.tolist()
        agent.terminate()
        assert agent.wait() == -signal.SIGTERM
    assert import_labels(1).endswith("60 samples changed.\n")
