"""`protoblend site run` as a real process, against mock nodes."""

import asyncio
import contextlib
import json
import os
import shlex
import signal
import sys
import time
from asyncio.subprocess import PIPE
from pathlib import Path

import pytest

from protoblend import create_encoder
from protoblend.protocol.uploads import MODE_TAG, STATUS_TAG
from protoblend.site.labels import LabelPeriods
from protoblend.site.state.remote_calls import submit_labels
from tests.support.cluster import run_cli, wait_until
from tests.support.mock_cluster import SITE_ID, TOKEN, lose_upload_response, never_answer

HEADER = "label,a,b\n"
LABELLED_ROWS = "".join(f"{n},{n + i / 50},{i / 70 - n}\n" for i in range(6) for n in range(3))


@pytest.fixture
def arguments(cluster, tmp_path):
    (tmp_path / "token").write_text(TOKEN + "\r\n", encoding="utf-8-sig")
    options = ["--site-id", SITE_ID, "--url", ",".join(cluster.urls), "--ca", cluster.ca_path]
    return ["site", "run", *options, "--state", tmp_path / "state"]


@pytest.fixture
def run_agent(arguments, tmp_path):
    async def run(text, *options, **keywords):
        (tmp_path / "rows.csv").write_text(text, encoding="utf-8-sig")
        options += ("--token-file", tmp_path / "token", tmp_path / "rows.csv")
        return await asyncio.to_thread(run_cli, *arguments, *options, **keywords)

    return run


@contextlib.asynccontextmanager
async def start_agent(arguments, stdout=PIPE, stderr=None):
    """Run the agent on a pipe, and kill it at the end, as a power loss would."""
    command = [sys.executable, "-m", "protoblend.cli", *arguments]
    environment = os.environ | {"PROTOBLEND_TOKEN": TOKEN}
    process = await asyncio.create_subprocess_exec(
        *command, stdin=PIPE, stdout=stdout, stderr=stderr, env=environment
    )
    try:
        yield process
    finally:
        if process.returncode is None:
            process.kill()
            await process.communicate()


def get_latest_upload(cluster):
    return cluster.uploads[max(cluster.uploads)]


async def test_rereading_a_file_learns_nothing_twice(cluster, run_agent):
    text = HEADER + ",0,0\n" + LABELLED_ROWS + ",2,-2\n,0,0\n"
    result = await run_agent(text, "--shadow", "--tag", "room_type=bus")
    assert result.stdout == "row,time,count\n1,,\n20,,2\n21,,0\n"
    assert get_latest_upload(cluster).tags.items() >= {("room_type", "bus"), (MODE_TAG, "shadow")}
    assert (await run_agent(text)).stdout == "row,time,count\n1,,0\n20,,2\n21,,0\n"
    assert get_latest_upload(cluster).sample_counts == (6, 6, 6)


async def test_offline_agent_counts_and_uploads_later(cluster, run_agent):
    cluster.set_fault(never_answer)
    result = await run_agent(HEADER + LABELLED_ROWS + ",1,-1\n")
    assert result.stdout.endswith("19,,1\n")
    assert "offline" in result.stderr
    cluster.set_fault(None)
    task = asyncio.create_task(run_agent(HEADER, "--wait"))
    await wait_until(lambda: cluster.count_requests("PUT") and cluster.uploads)
    cluster.close_round()
    cluster.schedule_close(2)
    assert "blend with 3 classes" in (await task).stderr


async def test_power_loss_during_an_upload_loses_nothing(cluster, arguments, run_agent):
    cluster.set_fault(lose_upload_response)
    async with start_agent(arguments) as process:
        process.stdin.write(f"{HEADER}{LABELLED_ROWS},1,-1\n".encode())
        assert [await process.stdout.readline() for _ in range(2)][1] == b"19,,1\n"
        await wait_until(lambda: cluster.uploads)
    cluster.set_fault(None)
    cluster.close_round()
    assert (await run_agent(HEADER + ",2,-2\n")).stdout.endswith("1,,2\n")
    assert cluster.count_requests("GET", "/rounds/1/uploads/1") >= 1
    assert max(cluster.uploads)[0] == 2
    assert get_latest_upload(cluster).sample_counts == (6, 6, 6)


async def test_invalid_row_is_reported_and_skipped(run_agent):
    result = await run_agent(HEADER + LABELLED_ROWS + "1,oops,0\n,1,-1\n", expected_status=1)
    assert "line 20: a is 'oops'" in result.stderr
    assert result.stdout.endswith("20,,1\n")


async def test_encoder_with_other_features_is_refused(run_agent, tmp_path):
    create_encoder(5).save(tmp_path / "encoder.npz")
    result = await run_agent(HEADER, "--encoder", tmp_path / "encoder.npz", expected_status=1)
    assert "the header names 2 features; the encoder takes 5" in result.stderr


async def test_wrong_token_is_an_error(run_agent, tmp_path):
    (tmp_path / "token").write_text("another-token")
    assert "401 unauthorized" in (await run_agent(HEADER, expected_status=1)).stderr


async def test_stalled_reader_of_the_counts_costs_no_label(cluster, arguments):
    read_descriptor, write_descriptor = os.pipe()
    rows = "".join(f",{index % 7},1\n" for index in range(2000))
    with os.fdopen(read_descriptor) as reader:
        async with start_agent([*arguments, "--format", "jsonl"], write_descriptor) as process:
            os.close(write_descriptor)
            process.stdin.write(f"{HEADER}{rows}{LABELLED_ROWS}".encode())
            process.stdin.close()
            await wait_until(lambda: cluster.uploads and get_latest_upload(cluster).sample_counts)
            assert len(await asyncio.to_thread(reader.readlines)) == 2000
            assert await process.wait() == 0


async def test_stalled_reader_of_the_log_stops_no_count(arguments):
    read_descriptor, write_descriptor = os.pipe()
    with os.fdopen(read_descriptor), os.fdopen(write_descriptor, "w") as log:
        async with start_agent(arguments, stderr=log) as process:
            text = HEADER + LABELLED_ROWS + 2000 * "1,oops,0\n" + ",1,-1\n"
            output, _ = await asyncio.wait_for(process.communicate(text.encode()), 60)
    assert output.endswith(b"2019,,1\n")


async def test_full_disk_of_the_counts_costs_no_label(cluster, arguments):
    descriptor = os.open("/dev/full", os.O_WRONLY)
    async with start_agent(arguments, descriptor) as process:
        os.close(descriptor)
        await process.communicate(f"{HEADER},0,1\n{LABELLED_ROWS}".encode())
    assert process.returncode == 1
    assert get_latest_upload(cluster).sample_counts == (6, 6, 6)


async def test_environment_and_column_options(cluster, tmp_path):
    # Version 1 takes no unlabelled mean.
    cluster.algorithm_version = 2
    environment = os.environ | {
        "PROTOBLEND_SITE_ID": SITE_ID,
        "PROTOBLEND_URLS": ",".join(cluster.urls),
        "PROTOBLEND_CA": str(cluster.ca_path),
        "PROTOBLEND_TOKEN": TOKEN,
    }
    options = ["--state", tmp_path / "state", "--label-column", "people", "--time-column", "when"]
    options += ["--time-format", "%d/%m/%Y %H:%M"]

    async def run_command(text, *arguments):
        keywords = {"input": text, "env": environment}
        return (await asyncio.to_thread(run_cli, "site", *arguments, *options, **keywords)).stdout

    rows = (f"08/01/2027 {n // 60}:{n % 60},,{n % 29},{n % 31 / 3 + 9}\n" for n in range(600))
    text = "when,people,a,b\n" + "".join(rows)
    assert "\n2,1799366460,\n" in await run_command(text, "run", "--no-unlabelled-mean")
    assert not any(upload.unlabelled_mean for upload in cluster.uploads.values())
    await run_command(text.replace("08/01", "09/01"), "run")
    assert get_latest_upload(cluster).unlabelled_mean
    arguments = "label", "-", "--time-zone", "+01:00", "--row-time-zone", "UTC", "--max-hold", "180"
    assert "matched 3 recorded rows" in await run_command(
        "when,people\n08/01/2027 03:00,4\n", *arguments
    )


async def test_rows_without_an_offset_need_their_zone_for_labels_in_utc(call_agent, tmp_path):
    await call_agent("date,time,label,a,b\n2027-01-08,00:00:00,,1,2\n")
    arguments = "site", "label", "-", "--state", tmp_path / "state", "--row-time-zone", "UTC"
    text = "start,end,label\n1799366400,1799366460,4\n"
    result = await asyncio.to_thread(run_cli, *arguments[:-2], input=text, expected_status=1)
    assert "--row-time-zone" in result.stderr
    result = await asyncio.to_thread(run_cli, *arguments, input=text)
    assert "matched 1 recorded row" in result.stdout


async def read_record(process):
    return json.loads(await asyncio.wait_for(process.stdout.readline(), 60))


async def test_silent_sensor_has_the_status_no_data_until_its_next_row(cluster, arguments):
    def get_statuses():
        tags = get_latest_upload(cluster).tags if cluster.uploads else {}
        return {tags.get(MODE_TAG), tags.get(STATUS_TAG)}

    async with start_agent([*arguments, "--format", "jsonl", "--no-data-after", "1"]) as process:
        # A sensor may be dead before its header.
        assert (await read_record(process))["status"] == "no_data"
        process.stdin.write(f"{HEADER}{LABELLED_ROWS},1,-1\n".encode())
        while (await read_record(process))["count"] != 1:
            pass
        record = await read_record(process)
        assert (record["row"], record["count"], record["status"]) == (None, None, "no_data")
        await wait_until(lambda: cluster.uploads)
        cluster.close_round()
        cluster.schedule_close(1, is_repeated=True)
        await wait_until(lambda: get_statuses() == {"no_data"})
        await process.communicate(b",2,-2\n")
    assert "no_data" not in get_statuses()


async def test_sensor_without_a_header_is_silent_in_the_uploads(cluster, run_agent, arguments):
    await run_agent(HEADER + LABELLED_ROWS)
    cluster.close_round()
    cluster.schedule_close(3, is_repeated=True)
    async with start_agent([*arguments, "--format", "jsonl", "--no-data-after", "1"]) as process:
        await wait_until(lambda: "no_data" in get_latest_upload(cluster).tags.values())
        output, _ = await process.communicate(f"{HEADER},2,-2\n".encode())
    assert (process.returncode, json.loads(output.splitlines()[-1])["count"]) == (0, 2)
    assert "no_data" not in get_latest_upload(cluster).tags.values()
    assert get_latest_upload(cluster).sample_counts == (6, 6, 6)


async def test_agent_without_a_header_imports_labels(cluster, run_agent, arguments, tmp_path):
    start = int(time.time()) - 600
    rows = "".join(f"{start + 10 * index},,{index / 7},{index % 2}\n" for index in range(1, 6))
    await run_agent(f"time,{HEADER}{rows}")
    async with start_agent(arguments, stderr=PIPE) as process:
        process.stdin.write(20 * b"booting\n")
        assert b"waiting for a header" in await process.stderr.readline()
        labels = LabelPeriods([(start, start + 60)], [2])
        result = await asyncio.to_thread(submit_labels, tmp_path / "state", labels)
        assert result.changed_sample_count == 5
        await process.communicate(f"time,{HEADER}{start + 90},,0.3,1\n".encode())
    assert (process.returncode, get_latest_upload(cluster).classes) == (0, (2,))


async def test_sigterm_writes_the_open_period(arguments):
    rows = "".join(f"1800000000,{line}\n" for line in LABELLED_ROWS.split())
    rows += "1800000001,,1,-1\n1800000061,,2,-2\n"
    async with start_agent([*arguments, "--format", "jsonl", "--every", "60"]) as process:
        process.stdin.write(f"time,{HEADER}{rows}".encode())
        assert (await read_record(process))["count"] == 1
        process.terminate()
        record = await read_record(process)
        assert (record["time"], record["count"]) == (1800000060, 2)
        assert await process.wait() == -signal.SIGTERM


async def test_rows_before_a_refused_line_are_learned_and_counted(run_agent):
    text = HEADER + LABELLED_ROWS + ",1,-1\npeople,x,y\n,2,-2\n"
    result = await run_agent(text, expected_status=1)
    assert result.stdout == "row,time,count\n19,,1\n"
    assert "line 21 may be a header" in result.stderr
    assert (await run_agent(HEADER + ",2,-2\n")).stdout.endswith("1,,2\n")


async def test_service_unit_parses_quoted_options(cluster, arguments, tmp_path):
    unit = Path(__file__).parents[4].joinpath("deploy/protoblend-site.service").read_text()
    command = unit.replace("\\\n", " ").partition("ExecStart=")[2].splitlines()[0]
    for old_text, new_text in [
        ("$$", "$"),
        ("/opt/protoblend/bin/protoblend", f"{sys.executable} -m protoblend.cli"),
        ("/etc/protoblend/ca.pem", cluster.ca_path),
        ("/etc/protoblend", tmp_path),
        ("/var/lib/protoblend-site", tmp_path / "state"),
    ]:
        command = command.replace(old_text, str(new_text))
    environment = os.environ | {
        "PROTOBLEND_SITE_ID": SITE_ID,
        "PROTOBLEND_URLS": ",".join(cluster.urls),
        "SENSOR_COMMAND": "printf '%s\\n' time,label,a '08/01/2027 00:01,,5'",
        "AGENT_OPTIONS": "--time-format '%d/%m/%Y %H:%M' --tag room_type=\"city bus\"",
    }
    process = await asyncio.create_subprocess_exec(
        *shlex.split(command), stdout=PIPE, env=environment
    )
    assert (await process.communicate())[0] == b"row,time,count\n1,1799366460,\n"
    assert get_latest_upload(cluster).tags["room_type"] == "city bus"
