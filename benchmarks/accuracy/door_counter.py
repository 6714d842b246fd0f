"""What a door counter's file gains for a running agent, on the Wi-CaL recordings.

    python -m benchmarks.accuracy.door_counter CLONE [--program /opt/protoblend/bin/protoblend]

Three local nodes serve real agents. In each room, three links have 300 labels. Two agents without
labels count the fourth link through one day, and one of them then gets `protoblend site label` with
that day's counts. Both are scored on the recording of another day.
"""

import argparse
import contextlib
import json
import os
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from benchmarks.accuracy import day_fleets, wical
from protoblend.admin.provisioning.launcher import LocalCluster
from protoblend.protocol.rounds import RoundSettings
from protoblend.simulation.fleets.schedules import ROWS_PER_HOUR, SCHEDULES, draw_day

START_TIME = 1_800_057_600
ROW_SECONDS = 3600 // ROWS_PER_HOUR


def format_rows(rows, start_time, labels=None):
    return "".join(
        f"{start_time + ROW_SECONDS * index},{'' if labels is None else labels[index]},"
        + ",".join(f"{value:.6g}" for value in row)
        + "\n"
        for index, row in enumerate(rows.tolist())
    )


def count_rows(agent, text):
    with ThreadPoolExecutor() as pool:
        pool.submit(print, text, end="", file=agent.stdin, flush=True)
        return [json.loads(agent.stdout.readline())["count"] for _ in range(text.count("\n"))]


def measure_room(arguments, stack, local, room, link, schedule):
    """Return the MAE of occupied and of empty rows, without and with the file."""
    rng = np.random.default_rng([link, wical.ROOM_CAPACITIES[room]])
    recordings, capacity = wical.split_links(arguments.clone, room), wical.ROOM_CAPACITIES[room]
    header = ",".join(["time", "label", *(f"f{n}" for n in range(recordings[0].shape[-1]))]) + "\n"
    cluster_option = "--cluster", local.directory

    def start_agent(site_id):
        command = ["protoblend", "sites", "enroll", *cluster_option, "--json", site_id]
        token = json.loads(subprocess.check_output(command))[site_id]
        command = [arguments.program, "site", "run", "--site-id", site_id, "--format", "jsonl"]
        command += ["--url", ",".join(local.cluster.urls), "--ca", local.cluster.ca_path]
        command += ["--state", local.directory / site_id, "--tag", f"room_type={room}"]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
        environment = os.environ | {"PROTOBLEND_TOKEN": token}
        agent = stack.enter_context(subprocess.Popen(command, text=True, env=environment, **pipes))
        agent.stdin.write(header)
        return agent

    for index in set(range(wical.LINK_COUNT)) - {link}:
        labels = wical.draw_labelled_rows(rng, capacity + 1, 300, wical.DONOR_LABELLING)[0]
        rows = day_fleets._replay_rows(recordings[index], rng, labels, 0)
        print(
            format_rows(rows, START_TIME, labels),
            file=start_agent(f"donor-{index}").stdin,
            flush=True,
        )
    counts = [draw_day(rng, SCHEDULES[schedule], capacity, ROWS_PER_HOUR) for _ in range(2)]
    days = [day_fleets._replay_rows(recordings[link], rng, counts[n], n + 1) for n in range(2)]
    control, labelled = start_agent("control"), start_agent("labelled")
    for agent in control, labelled:
        count_rows(agent, format_rows(days[0], START_TIME))
    # Both get the blend for that day's upload.
    time.sleep(3 * arguments.round_seconds)
    test_text = format_rows(days[1], START_TIME + 86400)
    results = [count_rows(control, test_text)]
    # The door counter reports each change, and every quarter of an hour.
    times = START_TIME + ROW_SECONDS * np.arange(len(counts[0]))
    is_reported = (np.diff(counts[0], prepend=-1) != 0) | (times % 900 == 0)
    lines = zip(times[is_reported].astype("datetime64[s]"), counts[0][is_reported], strict=True)
    path = local.directory / "door.csv"
    path.write_text("time,label\n" + "".join(f"{at}Z,{count}\n" for at, count in lines))
    command = [arguments.program, "site", "label", path, "--state", path.with_name("labelled")]
    subprocess.run(command, check=True)
    results.append(count_rows(labelled, test_text))
    errors = np.abs(np.array(results, float) - counts[1])
    if np.isnan(errors).any():
        raise SystemExit(f"rows without a count: {np.isnan(errors).sum(axis=1)}")
    return [*errors[:, counts[1] > 0].mean(axis=1), *errors[:, counts[1] == 0].mean(axis=1)]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("clone", type=Path)
    parser.add_argument("--program", default="protoblend", help="of the agents")
    parser.add_argument("--round-seconds", type=float, default=2)
    arguments = parser.parse_args()
    template = "{}: MAE of occupied rows {:.2f} to {:.2f}, of empty rows {:.2f} to {:.2f}"
    results = []
    for room in wical.ROOM_CAPACITIES:
        for link, schedule in enumerate(list(SCHEDULES)[: wical.LINK_COUNT]):
            with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
                settings = RoundSettings(round_interval_seconds=arguments.round_seconds)
                options = {"compute_thread_count": 1, "front_end_count": 1}
                local = LocalCluster.create(Path(directory), 3, 0, settings, options)
                stack.callback(local.stop)
                local.start()
                local.wait_until_ready()
                results.append(measure_room(arguments, stack, local, room, link, schedule))
            print(template.format(f"{room}, link {link}, {schedule}", *results[-1]), flush=True)
    print(template.format("mean", *np.mean(results, axis=0)))


if __name__ == "__main__":
    main()
