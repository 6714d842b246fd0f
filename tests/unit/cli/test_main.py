import subprocess
import sys

import pytest

from protoblend.cli.output import print_json, print_table
from tests.support.cluster import run_cli


def test_start_up_imports_no_heavy_module():
    code = "import sys, protoblend.cli.main; print(*sys.modules)"
    modules = subprocess.check_output([sys.executable, "-c", code], text=True).split()
    assert not {"aiohttp", "cryptography", "numba", "numpy"} & set(modules)


def test_site_command_imports_no_cluster_command():
    code = "import sys, protoblend.cli.main; print(*sys.modules)"
    modules = subprocess.check_output([sys.executable, "-c", code, "site"], text=True).split()
    assert "protoblend.cli.site_run" in modules
    assert "protoblend.cli.cluster_commands" not in modules


def test_output_holds_no_terminal_escape(capsys):
    text = "[bold]é\x1b[2J\x9b\n\u202e"
    print_table(["TAG", "SET"], [[text, True]])
    assert capsys.readouterr().out.splitlines()[1] == r"[bold]é\x1b[2J\x9b\n\u202e  yes"
    print_json(text)
    assert capsys.readouterr().out == '"[bold]\\u00e9\\u001b[2J\\u009b\\n\\u202e"\n'


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ("status --json --cluster missing", "has no cluster.toml"),
        ("node run missing", "cannot read missing/node.toml"),
        ("cluster up new --round-interval 0", "round_interval_seconds"),
        ("cluster up new --nodes 4", "1, 3, 5 or 7"),
        ("sites enroll --cluster missing", "no site was given"),
        ("sites enroll --cluster missing --file no.csv", "no.csv: No such file"),
    ],
)
def test_error_is_one_line_and_creates_nothing(tmp_path, arguments, message):
    result = run_cli(*arguments.split(), expected_status=1, cwd=tmp_path)
    assert (result.stdout, result.stderr.count("\n")) == ("", 1)
    assert message in result.stderr
    assert not any(tmp_path.iterdir())


def test_missing_etcd_is_explained(tmp_path):
    result = run_cli("cluster", "up", tmp_path / "new", expected_status=1, env={"PATH": ""})
    assert "needs etcd on PATH" in result.stderr
    assert not any(tmp_path.iterdir())


def test_cluster_up_refuses_the_bundles_of_other_machines(tmp_path):
    run_cli("cluster", "init", tmp_path, "--host", "a.example", "--host", "b.example", "c.example")
    assert "own machines" in run_cli("cluster", "up", tmp_path, expected_status=1).stderr
    assert sorted(path.name for path in tmp_path.glob("node*")) == ["node1", "node2", "node3"]
