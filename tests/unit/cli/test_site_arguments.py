"""A wrong argument of a site's command destroys nothing, and its error names the remedy."""

import ssl

import numpy as np
import pytest

from protoblend import SiteClient, create_encoder
from protoblend.protocol.joins import create_join_token
from protoblend.site.state.store import SiteStore
from tests.support.cluster import run_cli


@pytest.fixture
def state_directory(tmp_path):
    with SiteStore(tmp_path / "state") as store:
        store.set_encoder(create_encoder(3))
        store.model.add_samples(np.eye(3), [0, 1, 2])
        store.save()
    return tmp_path / "state"


def import_labels(state_directory, text, *options, expected_status=1):
    arguments = ["site", "label", "-", "--state", state_directory, *options]
    return run_cli(*arguments, input=text, expected_status=expected_status).stderr


def run_agent(directory, token, text, *options):
    """Return the messages of an agent that fails before it sends a request."""
    (directory / "token").write_text(token + "\n")
    run_cli("cluster", "init", directory / "cluster", "--host", "127.0.0.1")
    arguments = "site run --site-id bus --url https://127.0.0.1:1 --ca cluster/ca.pem --state state"
    arguments = [*arguments.split(), "--token-file", "token", *options]
    return run_cli(*arguments, input=text, cwd=directory, expected_status=1).stderr


def test_a_backup_replaces_only_an_earlier_one_of_its_labels(state_directory, tmp_path):
    path = tmp_path / "backup"
    for _ in range(2):
        assert not run_cli("site", "backup", path, "--state", state_directory).stderr
    content = path.read_bytes()
    with SiteStore(tmp_path / "new-device") as store:
        store.set_encoder(create_encoder(3))
        store.model.add_samples(2 * np.eye(3), [0, 1, 2])
        store.save()
    result = run_cli("site", "backup", path, "--state", tmp_path / "new-device")
    assert "backup.replaced-1" in result.stderr
    assert (tmp_path / "backup.replaced-1").read_bytes() == content != path.read_bytes()


@pytest.mark.parametrize("command", ["reset", "label-requests", "label --now 3"])
def test_the_parent_of_a_state_directory_is_refused(state_directory, tmp_path, command):
    result = run_cli("site", *command.split(), "--state", tmp_path, expected_status=1)
    assert "holds no site's state" in result.stderr
    assert list(tmp_path.iterdir()) == [state_directory]


def test_a_join_token_in_the_token_file_is_named(tmp_path):
    errors = run_agent(tmp_path, create_join_token(), "label,a,b\n,1,2\n")
    assert "token holds a join token; pass it as --join-token-file" in errors


def test_a_sensor_without_a_label_column_is_told_to_add_one(tmp_path):
    assert "need the column too, with empty cells" in run_agent(tmp_path, "token", "a,b\n1,2\n")


def test_only_a_misspelled_cohort_tag_gets_a_warning(tmp_path):
    tags = [f"--tag={key}=x" for key in ("Room-Type", "hardware", "Depot")]
    warning, _ = run_agent(tmp_path, "token", "", *tags).splitlines()
    assert warning == "Warning: the tag 'Room-Type' finds no peers; spell it 'room_type'."


@pytest.mark.parametrize("token", [None, b"token"])
def test_a_token_that_is_no_string_raises_value_error(token):
    with pytest.raises(ValueError, match="token must be one non-empty string"):
        SiteClient(
            "bus", token, "https://127.0.0.1:1", ca=ssl.create_default_context(), state_path=None
        )


def test_another_name_of_the_label_column_gives_one_warning(state_directory):
    errors = import_labels(state_directory, "time,occupancy\n" + "1800000000,3\n" * 30)
    warning, error = errors.splitlines()
    assert warning == "skipping rows from line 2 until a header"
    assert "pass --label-column" in error


def test_a_line_of_totals_names_the_option_that_skips_it(state_directory):
    errors = import_labels(state_directory, "time,label\n1800000000,3\nTotal,3\n")
    assert "line 3: time is 'Total'" in errors
    assert "pass --ignore-line" in errors


def test_a_time_format_without_a_directive_is_refused(state_directory):
    options = ["--time-format", "MM/DD/YYYY"]
    errors = import_labels(state_directory, "", *options, expected_status=2)
    assert "such as '%d/%m/%Y %H:%M'" in errors


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        (["--time-zone", "UTC", "--time-zone=+01:00"], "'--time-zone': it takes one value"),
        (["--time-zone", "UTC", "--time-zone", "UTC"], "no row under its header"),
        (["--time-format", "%d/%m/%Y %H:%M %p"], "both %I and %p"),
    ],
)
def test_an_option_that_would_be_ignored_is_refused(state_directory, options, expected):
    status = 1 if "header" in expected else 2
    assert expected in import_labels(
        state_directory, "time,label\n", *options, expected_status=status
    )


def test_agent_options_override_the_paths_of_the_service(tmp_path):
    options = ["--state", "data", "--token-file", "./token", "--ca", "./cluster/ca.pem"]
    errors = run_agent(tmp_path, "token", "label\n", *options)
    assert "--state has several values; using the last, data" in errors
    assert (tmp_path / "data").exists()
    assert not (tmp_path / "state").exists()


def test_a_backup_replaces_an_empty_file(state_directory, tmp_path):
    (path := tmp_path / "backup").touch()
    assert not run_cli("site", "backup", path, "--state", state_directory).stderr
    assert list(tmp_path.glob("backup*")) == [path]
