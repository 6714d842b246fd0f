import json

import numpy as np
import pytest
import typer
from typer.testing import CliRunner

from protoblend.cli.evaluate import evaluate_fleet
from protoblend.site.encoder import Encoder
from tests.support.fleet_files import (
    create_fleet_arrays,
    format_fleet_csv,
    save_fleet,
    save_fleet_csv,
)


def run_evaluate(*arguments):
    app = typer.Typer()
    app.command()(evaluate_fleet)
    return CliRunner().invoke(app, [*map(str, arguments), "--processes", "1"])


@pytest.mark.parametrize("strategy", ["peer", "fedapa", "fedproto", "none"])
def test_json_scores_are_those_of_the_written_predictions(tmp_path, strategy):
    arrays = create_fleet_arrays()
    arrays["test_features"] += np.random.default_rng(0).normal(size=arrays["test_features"].shape)
    output_path = tmp_path / "out.npz"
    path = save_fleet(tmp_path, arrays)
    result = run_evaluate(
        path, "--strategy", strategy, "--predictions", output_path, "--json", "--no-label-curve"
    )
    assert result.exit_code == 0, result.output
    scores = json.loads(result.stdout)["groups"]["healthy"]["methods"][strategy]["overall"]
    with np.load(output_path) as output:
        errors = np.abs(output["predictions"] - arrays["test_label"])
    assert scores["mae"] == pytest.approx(errors.mean())
    assert scores["accuracy"] == pytest.approx(np.mean(errors == 0))


def test_predictions_need_no_test_labels(tmp_path):
    arrays = create_fleet_arrays()
    path = save_fleet(tmp_path, arrays | {"test_label": None})
    result = run_evaluate(path, "--predictions", tmp_path / "out.npz")
    assert "Nothing was scored" in result.stdout
    with np.load(tmp_path / "out.npz") as output:
        assert np.mean(output["predictions"] == arrays["test_label"]) > 0.8


def test_tags_are_shown_as_text_in_tables_and_plots(tmp_path):
    tags = {"tag_site": [0, 1, 2], "tag_room_type": ["[/red]", "$\\x$", "a\x1b[2J"]}
    path = save_fleet(tmp_path, create_fleet_arrays() | tags)
    result = run_evaluate(path, "--plots", tmp_path / "plots")
    assert result.exit_code == 0, result.output
    assert "[/red]/?" in result.stdout
    assert "\x1b[2J" not in result.stdout
    for name in ("methods.png", "harm.png", "cohorts.png", "labels.png"):
        assert (tmp_path / "plots" / name).read_bytes().startswith(b"\x89PNG")


def test_csv_gives_the_baselines_a_label_curve_and_a_verdict(tmp_path):
    path = save_fleet_csv(tmp_path, format_fleet_csv(create_fleet_arrays(site_count=12)))
    result = run_evaluate(path, "--json", "--predictions", tmp_path / "out.npz")
    assert result.exit_code == 0, result.output
    assert "Holding out the rows from 2027-01-16T00:00:00 UTC" in result.stderr
    report = json.loads(result.stdout)
    assert [*report["groups"]["healthy"]["methods"]] == ["constant", "ridge", "none", "peer"]
    points = report["label_curve"]["points"]
    assert [point["label_count"] for point in points] == [0, 3, 10, 30]
    assert points[0]["maes"]["peer"] < 0.1 < 1 < points[0]["maes"]["ridge"]
    assert report["verdict"]["savings"][0]["label_count"] == 0
    with np.load(tmp_path / "out.npz") as output:
        assert output["rows"].tolist() == list(range(541, 829))


def test_own_encoder_is_used_and_must_fit_the_features(tmp_path):
    path, encoder_path = save_fleet(tmp_path, create_fleet_arrays()), tmp_path / "encoder.npz"
    options = ("--encoder", encoder_path, "--strategy", "none", "--json")
    # Every row gets the same embedding, which leaves the nearest class mean nothing to count with.
    Encoder(np.zeros((5, 2))).save(encoder_path)
    methods = json.loads(run_evaluate(path, *options).stdout)["groups"]["healthy"]["methods"]
    assert methods["local"]["seen"]["mae"] > 1 > methods["ridge"]["seen"]["mae"]
    Encoder(np.eye(4)).save(encoder_path)
    assert (
        "the encoder takes 4 features, but the fleet has 5" in run_evaluate(path, *options).stderr
    )


def test_invalid_rows_are_named_and_the_report_is_printed(tmp_path):
    lines = format_fleet_csv(create_fleet_arrays())
    lines[5] += ",1"
    result = run_evaluate(save_fleet_csv(tmp_path, lines), "--no-label-curve")
    assert result.exit_code == 1
    assert "skipped line 6: 10 columns" in result.stderr
    assert "Verdict: sharing" in result.stdout


def test_built_in_fleet_compares_every_method_on_request():
    result = run_evaluate(
        *("--generator", "multipath", "--scenario", "night", "--sites", 8),
        *("--strategy", "all", "--no-label-curve"),
    )
    assert result.exit_code == 0, result.output
    for text in ("8 sites", "oracle", "fedproto_uncalibrated", "bus/ap"):
        assert text in result.stdout


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["--scenario", "missing"], "scenario is 'missing'"),
        (["--strategy", "best"], "--strategy is 'best'"),
        (["fleet.npz", "--test-from", "0"], "need a CSV file"),
        (["missing.csv"], "cannot read missing.csv"),
        (["fleet.npz", "--seed", "0"], "cannot be combined with fleet.npz"),
        (["fleet.npz", "--predictions", "./fleet.npz"], "would overwrite the fleet file"),
        (["fleet.npz", "--predictions", "missing/out.npz"], "in an existing directory"),
        (["fleet.npz", "--plots", "plots"], "--plots needs the array test_label"),
    ],
)
def test_bad_options_are_refused(tmp_path, monkeypatch, arguments, message):
    monkeypatch.chdir(tmp_path)
    save_fleet(tmp_path, create_fleet_arrays() | {"test_label": None})
    result = run_evaluate(*arguments)
    assert result.exit_code == 1
    assert message in result.stderr


def test_a_parameter_changes_only_the_peer_strategy():
    def get_methods(*options):
        result = run_evaluate("--sites", 12, "--json", "--no-label-curve", *options)
        return json.loads(result.stdout)["groups"]["healthy"]["methods"]

    default, changed = get_methods(), get_methods("--parameter", "peer_count=1")
    assert default["peer"] != changed["peer"]
    assert default["none"] == changed["none"]
    assert "typo" in run_evaluate("--sites", 2, "--parameter", "typo=1").stderr
    assert run_evaluate("--strategy", "fedapa", "--parameter", "peer_count=1").exit_code == 1
