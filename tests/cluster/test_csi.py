"""The commands that read raw CSI, as real processes."""

import json
import os
import re
import subprocess
import sys
import tty

import pytest

from protoblend import CsiExtractor
from protoblend.admin.provisioning.launcher import LocalCluster
from protoblend.config.cluster import load_cluster
from protoblend.simulation.csi.room import Period, Room
from protoblend.simulation.csi.writers import START_TIME, TRANSMITTER, generate_capture
from protoblend.site.csi.formats.esp32 import ESP_CSI_COLUMNS
from protoblend.site.csi.reader import FORMAT_NAMES


def run_command(*arguments, data=b""):
    command = [sys.executable, "-m", "protoblend.cli", *map(str, arguments)]
    result = subprocess.run(command, input=data, capture_output=True, timeout=300)
    return result.returncode, result.stdout.decode(), result.stderr.decode()


def create_capture(name, seconds=13, rate=50):
    return b"".join(generate_capture(name, Room(packets_per_second=rate), [Period(seconds, 1)]))


@pytest.fixture(scope="module")
def agent_options(tmp_path_factory):
    """Those of a site whose one node is not running."""
    directory = tmp_path_factory.mktemp("csi")
    cluster = load_cluster(LocalCluster.create(directory / "cluster", 1).directory)
    (directory / "token").write_text("token")
    return [
        *("site", "run", "--site-id", "a", "--url", cluster.urls[0], "--ca", cluster.ca_path),
        *("--token-file", directory / "token"),
    ]


def test_features_are_printed_as_csv():
    arguments = ("csi", "features", "--format", "nexmon", "--label", 1, "--site", "a")
    status, output, errors = run_command(*arguments, data=create_capture("nexmon"))
    header, *rows = (line.split(",") for line in output.splitlines())
    assert (status, header) == (0, ["time", "site", "label", *CsiExtractor.feature_names])
    assert [round(float(row[0])) - START_TIME for row in rows] == [8, 10, 12]
    assert "cut or corrupt" in errors


@pytest.mark.parametrize(("rate", "expected_status"), [(50, 0), (10, 1)])
def test_inspect_says_whether_a_capture_is_usable(rate, expected_status):
    data = create_capture("atheros", rate=rate)
    status, output, _ = run_command("csi", "inspect", data=data)
    assert (status, "at least 20" in output) == (expected_status, bool(expected_status))
    summary = json.loads(run_command("csi", "inspect", "--json", data=data)[1])
    busiest = summary["transmitters"][0]
    assert (summary["format"], busiest["address"]) == ("atheros", TRANSMITTER)
    assert 0.85 * rate < busiest["packets_per_second"] <= rate


@pytest.mark.parametrize("name", FORMAT_NAMES)
def test_raw_csi_is_refused_by_name_as_csv(name, agent_options, tmp_path):
    data = create_capture(name, 1)
    status, _, errors = run_command(*agent_options, "--state", tmp_path / "state", data=data)
    assert (status, f"raw CSI in the format {name}" in errors) == (1, True)


def test_an_esp32_capture_with_labels_gives_no_counts_from_its_metadata(agent_options, tmp_path):
    header = ",".join(["label", "type", "id", "mac", *ESP_CSI_COLUMNS, "data"])
    lines = create_capture("esp32", 1).decode().splitlines()[1:]
    (path := tmp_path / "rows.csv").write_text("\n1,".join([header, *lines]))
    for arguments in [*agent_options, "--state", tmp_path / "state"], ["evaluate"]:
        status, _, errors = run_command(*arguments, path)
        assert (status, "raw CSI in the format esp32" in errors) == (1, True)


def test_the_agent_reports_too_few_packets(agent_options, tmp_path):
    options = ("--state", tmp_path / "state", "--csi", "nexmon", "--details")
    _, output, _ = run_command(*agent_options, *options, data=create_capture("nexmon", rate=5))
    assert {line.split(",", 2)[2] for line in output.splitlines()[1:]} == {",,,few_packets"}


def test_the_demo_counts_on_all_hardware_and_at_a_site_without_labels():
    status, output, errors = run_command("demo", "--csi")
    assert status == 0, errors
    lines = output.splitlines()[-len(FORMAT_NAMES) :]
    assert [line.split()[:2] for line in lines][:2] == [["esp32", "no"], ["nexmon", "yes"]]
    for line in lines:
        *walking, still = [tuple(map(int, x)) for x in re.findall(r"(\d+) \((\d+)-(\d+)\)", line)]
        errors = [abs(x[0] - count) for x, count in zip(walking, (0, 1, 4, 6, 2), strict=True)]
        assert errors[0] == 0, line
        assert sum(errors) <= 5, line
        assert (still[2] >= 2, line.split()[-1]) == (True, "maybe_still"), line


def test_inspect_times_out_on_a_silent_sensor():
    command = [sys.executable, "-m", "protoblend.cli", "csi", "inspect", "--seconds", "1"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        assert process.wait(60) == 1
        assert b"did not send 1 s of packets" in process.stderr.read()


def test_a_disconnected_serial_port_is_an_error_and_sends_a_service_no_signal():
    sensor, port = os.openpty()
    tty.setraw(port)
    command = [sys.executable, "-m", "protoblend.cli", "csi", "features", "--format", "esp32"]
    with subprocess.Popen(
        [*command, os.ttyname(port)], stdout=subprocess.PIPE, start_new_session=True
    ) as process:
        with open(sensor, "wb") as file:
            file.write(create_capture("esp32"))
        assert process.wait(60) == 1
    os.close(port)


def test_a_pcapng_file_is_refused_by_name_as_csv(agent_options, tmp_path):
    data = b"\n\r\r\n\x1c\0\0\0\x4d\x3c\x2b\x1a\1\0\0\0" + 8 * b"\xff"
    status, _, errors = run_command(*agent_options, "--state", tmp_path / "state", data=data)
    assert (status, "a pcapng file" in errors) == (1, True)
