"""No command takes `-` for the name of a file or directory."""

import inspect
import subprocess
import sys
import typing
from pathlib import Path

import pytest
import typer
from typer.testing import CliRunner

from protoblend.cli.main import create_app


def iterate_callbacks(app):
    yield from (command.callback for command in app.registered_commands)
    for group in app.registered_groups:
        yield from iterate_callbacks(group.typer_instance)


def test_every_path_parameter_refuses_a_dash():
    parameter_count = 0
    for callback in iterate_callbacks(create_app()):
        for name, annotation in typing.get_type_hints(inspect.unwrap(callback)).items():
            if annotation in (Path, Path | None, list[Path], list[Path] | None):
                parameter_count += 1
                with pytest.raises(typer.BadParameter, match="'-' is not a path"):
                    callback(**{name: [Path("-")] if "list" in str(annotation) else Path("-")})
    assert parameter_count > 40


@pytest.mark.parametrize(
    "command",
    [
        "rounds export --cluster prod --output -",
        "cluster up -",
        "restore prod.zip ./-",
        "recover new --cluster prod --from -",
    ],
)
def test_a_dash_creates_no_file(command, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    result = CliRunner().invoke(create_app(), command.split())
    assert (result.exit_code, "'-' is not a path" in result.output) == (2, True)
    assert not list(tmp_path.iterdir())


def test_a_backup_to_a_closed_standard_output_names_the_cause(tmp_path):
    command = ["sh", "-c", '"$0" -m protoblend.cli backup - --cluster "$1" >&-']
    result = subprocess.run([*command, sys.executable, tmp_path], capture_output=True, text=True)
    assert result.returncode == 1
    assert result.stderr == "Error: FILE is '-', but standard output is closed; redirect it\n"
