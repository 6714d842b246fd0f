"""Time the site agent and `Site`, and measure their memory, flash writes and traffic.

    python benchmarks/agent.py --sections speed flash
    python benchmarks/agent.py --sections traffic --round-seconds 600 --rounds 3

`--baseline PYTHON` alternates with the agent of another environment. Every count of this
environment is checked.
"""

import argparse
import asyncio
import collections
import contextlib
import csv
import itertools
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
from interface_support import print_times, record_time, require_equal

import protoblend
from protoblend.admin.client.api import AdminClient
from protoblend.admin.provisioning.launcher import LocalCluster
from protoblend.protocol.rounds import RoundSettings

WINDOW_ROW_COUNT = 2100
# Name: feature count, labelled rows, unlabelled rows, and whether they are shuffled together.
FILES = {
    "10 rows of 64": (64, 5, 5, False),
    "100,000 rows of 64": (64, WINDOW_ROW_COUNT, 98_000, False),
    "20,000 rows of 512": (512, WINDOW_ROW_COUNT, 18_000, False),
    "5,000 rows of 256, labels first": (256, 500, 4500, False),
    "5,000 rows of 256, interleaved": (256, 500, 4500, True),
}
_random = np.random.default_rng(0)
_site_numbers = itertools.count()


def draw_features(labels, feature_count, is_linear=False):
    means = np.random.default_rng(1).normal(size=(21, feature_count)).cumsum(axis=0)
    means = np.linspace(means[0], means[-1], 21) if is_linear else means
    return 50 + means[labels] + _random.normal(0, 0.3, (len(labels), feature_count))


def format_lines(labels, is_labelled, feature_count, is_linear=False):
    rows = zip(
        draw_features(labels, feature_count, is_linear).tolist(), labels, is_labelled, strict=True
    )
    return "".join(
        f"{label if flag else ''},{','.join(f'{value:.4f}' for value in row)}\n"
        for row, label, flag in rows
    )


def format_header(feature_count):
    return ",".join(["label", *(f"f{index}" for index in range(feature_count))]) + "\n"


async def build_command(local, admin, python=sys.executable):
    """Return the command of a newly enrolled agent."""
    [(site_id, token)] = (await admin.change_sites([f"site-{next(_site_numbers)}"])).items()
    (token_path := local.directory / f"{site_id}.token").write_text(token)
    options = ["--site-id", site_id, "--token-file", token_path, "--ca", local.cluster.ca_path]
    options += ["--url", ",".join(local.cluster.urls), "--state", local.directory / site_id]
    return [python, "-m", "protoblend.cli", "site", "run", *options, "--tag", "room_type=bus"]


def read_process_value(pid, file_name, key):
    return int(re.search(rf"\b{key}:\s*(\d+)", Path(f"/proc/{pid}/{file_name}").read_text())[1])


def read_cpu_seconds(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


@contextlib.asynccontextmanager
async def stream_rows(command, feature_count):
    """Yield an agent with a full window, and a function that has it learn and count."""
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
    process = await asyncio.create_subprocess_exec(*command, **pipes)

    async def send_rows(labelled_count, unlabelled_count=1):
        labels = _random.integers(21, size=labelled_count + unlabelled_count)
        is_labelled = np.arange(len(labels)) < labelled_count
        process.stdin.write(format_lines(labels, is_labelled, feature_count).encode())
        for label in labels[labelled_count:]:
            require_equal(int((await process.stdout.readline()).split(b",")[2]), label, "a count")

    try:
        process.stdin.write(format_header(feature_count).encode())
        await process.stdout.readline()
        await send_rows(WINDOW_ROW_COUNT, 1000)
        yield process, send_rows
    finally:
        process.kill()
        await process.wait()


async def measure_speed(local, admin, arguments):
    for name, (feature_count, labelled_count, unlabelled_count, is_shuffled) in FILES.items():
        class_count = min(21, labelled_count // 2)
        labels = np.arange(labelled_count + unlabelled_count) % class_count
        is_labelled = np.arange(len(labels)) < labelled_count
        if is_shuffled:
            _random.shuffle(is_labelled[3 * class_count :])
        path = local.directory / "rows.csv"
        path.write_text(
            format_header(feature_count) + format_lines(labels, is_labelled, feature_count)
        )
        for python in arguments.pythons * arguments.repeats:
            command = await build_command(local, admin, python)
            with record_time(f"{name}, {python}, CPU", lambda: sum(os.times()[2:4])):
                result = subprocess.run(
                    [*command, path], capture_output=True, text=True, check=True
                )
            counts = [int(row["count"]) for row in csv.DictReader(result.stdout.split())]
            if python == sys.executable:
                require_equal(counts, labels[~is_labelled].tolist(), f"the counts of {name}")
        print_times()


async def measure_million(local, admin, arguments):
    """CPU time and peak memory for a million rows of 16 features, without and with labels."""
    row_count, start_time = 1_000_000, int(time.time()) - 500_000
    labels = np.arange(row_count) // 50 % 21
    for name, labelled_count in ("rows", WINDOW_ROW_COUNT), ("labels", row_count - 100):
        with (path := local.directory / "rows.csv").open("w") as file:
            file.write("time," + format_header(16))
            for indices in np.arange(row_count).reshape(100, -1):
                lines = format_lines(labels[indices], indices < labelled_count, 16).splitlines(True)
                file.writelines(map("{},{}".format, start_time + indices / 2, lines))
        for python in arguments.pythons * arguments.repeats:
            command = await build_command(local, admin, python)
            usage_path = local.directory / "usage"
            # A child's peak includes this process's memory, unless a small program starts it.
            command = ["/usr/bin/time", "-o", usage_path, "-f", "%U %S %M", *command, path]
            output = subprocess.run(command, capture_output=True, text=True, check=True).stdout
            counts = [int(line.rpartition(",")[2]) for line in output.split()[1:]]
            wrong_count = np.count_nonzero(counts != labels[labelled_count:])
            user_seconds, system_seconds, kilobytes = map(float, usage_path.read_text().split())
            print(
                f"a million {name}, {python}: {user_seconds + system_seconds:.1f} s of CPU, "
                f"{kilobytes / 1024:.0f} MiB, {wrong_count} wrong counts",
                flush=True,
            )


async def measure_sdk(local, admin, arguments):
    for feature_count in 64, 512:
        [(site_id, token)] = (await admin.change_sites([f"sdk-{feature_count}"])).items()
        options = {"ca": local.cluster.ca_path, "state_directory": local.directory / site_id}
        options["encoder"] = protoblend.create_encoder(feature_count)
        options["feature_names"] = [f"f{index}" for index in range(feature_count)]
        labels = np.arange(WINDOW_ROW_COUNT) % 21
        with protoblend.Site(site_id, token, local.cluster.urls, **options) as site:
            site.add_samples(draw_features(labels, feature_count), labels)
            for row_count in [1] * 100 + [WINDOW_ROW_COUNT] * 10:
                rows = draw_features(labels[:row_count], feature_count)
                with record_time(f"predict, {row_count} rows of {feature_count}"):
                    counts = site.predict(rows)
                require_equal(counts.tolist(), labels[:row_count].tolist(), "the counts")
            for label in labels[:100]:
                rows = draw_features([label], feature_count)
                with record_time(f"add_samples, 1 row of {feature_count}"):
                    site.add_samples(rows, [label])
        for _ in range(arguments.repeats):
            with record_time(f"open Site, {feature_count} features"):
                protoblend.Site(site_id, token, local.cluster.urls, **options).close()
        print_times()


async def measure_flash(local, admin, arguments):
    """The bytes that the kernel sends to the disk for one streamed row, including compaction."""
    for python in arguments.pythons:
        row_count = 3000 if python == sys.executable else 50
        async with stream_rows(await build_command(local, admin, python), 256) as (
            agent,
            send_rows,
        ):
            start_bytes = read_process_value(agent.pid, "io", "write_bytes")
            for _ in range(row_count):
                with record_time(f"one label and one count, streamed, {python}"):
                    await send_rows(1)
            size_bytes = read_process_value(agent.pid, "io", "write_bytes") - start_bytes
        print(f"one labelled row of 256 features, {python}: {size_bytes / row_count / 1e3:.1f} kB")
    print_times()


# Runs the agent with its periodic writes `sys.argv[1]` times as frequent.
ACCELERATED_AGENT = """
import sys
from protoblend.cli.main import main
from protoblend.site.state import maintenance as m
factor = float(sys.argv.pop(1))
m.ROW_WRITE_INTERVAL_SECONDS /= factor
m.CHECKPOINT_INTERVALS_SECONDS = [seconds / factor for seconds in m.CHECKPOINT_INTERVALS_SECONDS]
main()
"""


async def measure_day(local, admin, arguments):
    """Flash writes of the 144 rounds after a start, accelerated, with a row every second."""
    # Name: feature count, labelled rows in each round, and whether a file is imported every hour.
    cases = {"no new labels": (256, 0, False), "3 labels a round": (256, 3, False)}
    cases |= {"door counter": (256, 0, True), "60 labels a round": (256, 60, False)}
    cases |= {"512 features, 3 labels a round": (512, 3, False), "512 features": (512, 0, False)}
    round_seconds = arguments.day_seconds / 144
    await admin.update_settings(round_interval_seconds=round_seconds)
    await admin.close_round()

    async def run_day(name, feature_count, labelled_count, has_door_counter):
        command = await build_command(local, admin)
        directory = command[command.index("--state") + 1]
        label_command = [*command[:4], "label", "-", "--state", directory]
        command[1:3] = ["-c", ACCELERATED_AGENT, str(600 / round_seconds)]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
        agent = await asyncio.create_subprocess_exec(*command, **pipes)
        agent.stdin.write(f"time,{format_header(feature_count)}".encode())
        await agent.stdout.readline()

        async def send_rows(start_time, labels, labelled_count):
            # Long runs of a count on a random walk would look like a moved device.
            is_labelled = np.arange(len(labels)) < labelled_count
            text = format_lines(labels, is_labelled, feature_count, is_linear=True)
            lines = enumerate(text.splitlines(True), start_time)
            agent.stdin.write("".join(f"{seconds},{line}" for seconds, line in lines).encode())
            for label in labels[labelled_count:]:
                errors.append(abs(int((await agent.stdout.readline()).split(b",")[2]) - label))

        errors = []
        await send_rows(0, _random.integers(21, size=WINDOW_ROW_COUNT + 1), WINDOW_ROW_COUNT)
        start_bytes, door_text = read_process_value(agent.pid, "io", "write_bytes"), "time,label\n"
        start_time = time.monotonic()
        for index in range(144):
            labels, seconds = _random.integers(21, size=2), 3600 + 600 * index
            # Rows are synced as they arrive, so a single burst would need fewer writes.
            for offset in range(0, 600, 10):
                due_time = start_time + (index + offset / 600) * round_seconds
                await asyncio.sleep(due_time - time.monotonic())
                batch = labels.repeat(300)[offset : offset + 10]
                await send_rows(seconds + offset, batch, max(labelled_count - offset, 0))
            door_text += f"{seconds},{labels[0]}\n{seconds + 300},{labels[1]}\n"
            if has_door_counter and index % 6 == 5:
                options = {"input": door_text.encode(), "capture_output": True, "check": True}
                await asyncio.to_thread(subprocess.run, label_command, **options)
            await asyncio.sleep(start_time + (index + 1) * round_seconds - time.monotonic())
        size_mb = (read_process_value(agent.pid, "io", "write_bytes") - start_bytes) / 1e6
        peak_mb = read_process_value(agent.pid, "status", "VmHWM") * 1024 / 1e6
        blend_count = (await agent.communicate(b"\n"))[1].count(b"blend with 21 classes")
        print(
            f"{name}: {size_mb:.1f} MB written with {blend_count} full blends, "
            f"peak {peak_mb:.0f} MB, MAE {np.mean(errors):.4f}",
            flush=True,
        )

    await asyncio.gather(*(run_day(name, *case) for name, case in cases.items()))


async def measure_memory(local, admin, arguments):
    """A site with a full window, peers and new labels in every round, and after a restart."""
    for feature_count in arguments.feature_counts:
        commands = {name: await build_command(local, admin) for name in ("agent", "Site", "peer")}
        commands["Site"][1:5] = [Path(__file__).with_name("site_process.py")]
        for phase in "first start", "restart":
            async with contextlib.AsyncExitStack() as stack:
                sites = {
                    name: await stack.enter_async_context(stream_rows(command, feature_count))
                    for name, command in commands.items()
                }
                await admin.update_settings(round_interval_seconds=arguments.round_seconds)
                await admin.close_round()
                cpu_seconds = {name: [] for name in sites}
                for _ in range(arguments.rounds + 2):
                    current = await admin.get_current_round()
                    end_time = time.monotonic() + current.seconds_until_close + 1
                    for name, (process, send_rows) in sites.items():
                        cpu_seconds[name].append(read_cpu_seconds(process.pid))
                        await send_rows(3, 600)
                    await asyncio.sleep(end_time - time.monotonic())
                manifest = await admin.get_manifest(current.round)
                require_equal(len(set(manifest.site_ids)), len(sites), "the sites in the round")
                for name in "agent", "Site":
                    peak_mb = read_process_value(sites[name][0].pid, "status", "VmHWM") * 1024 / 1e6
                    rounds = np.diff(cpu_seconds[name][1:]).round(2)
                    print(
                        f"{name}, {feature_count} features, {phase}: peak {peak_mb:.0f} MB, "
                        f"CPU seconds in each round {rounds}",
                        flush=True,
                    )


async def measure_traffic(local, admin, arguments):
    """Counts the bytes that pass a proxy: TLS included, TCP/IP headers not."""
    totals = collections.Counter()

    async def copy_stream(reader, writer, key):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while content := await reader.read(1 << 16):
                totals[key] += len(content)
                writer.write(content)

    async def start_proxy(name):
        async def serve_connection(reader, writer):
            port = int((await reader.readuntil(b"\r\n\r\n")).split()[1].rpartition(b":")[2])
            node_reader, node_writer = await asyncio.open_connection("127.0.0.1", port)
            writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
            await asyncio.gather(
                copy_stream(reader, node_writer, (name, "sent")),
                copy_stream(node_reader, writer, (name, "received")),
            )

        server = await asyncio.start_server(serve_connection, "127.0.0.1", 0)
        return f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"

    # Name: feature count, and new labels in each round.
    cases = {"no new labels": (256, 0), "3 labels a round": (256, 3)}
    cases |= {"60 labels a round": (256, 60), "512 features": (512, 3)}
    async with contextlib.AsyncExitStack() as stack:
        agents = {}
        await admin.update_settings(round_interval_seconds=20)
        await admin.close_round()
        for name, (feature_count, _) in [*cases.items(), *((n, (256, 0)) for n in range(3))]:
            command = [*await build_command(local, admin), "--proxy", await start_proxy(name)]
            agents[name] = await stack.enter_async_context(stream_rows(command, feature_count))
        # The first round opens the connections, and is not measured.
        await admin.close_round()
        await admin.update_settings(round_interval_seconds=arguments.round_seconds)
        for index in range(arguments.rounds + 1):
            current = await admin.get_current_round()
            end_time = time.monotonic() + current.seconds_until_close + 1
            for name, (_, labelled_count) in cases.items():
                await agents[name][1](labelled_count, 600)
            await asyncio.sleep(end_time - time.monotonic())
            manifest = await admin.get_manifest(current.round)
            if index == 0:
                totals.clear()
            else:
                require_equal(len(set(manifest.site_ids)), len(agents), "the sites in the round")
        for name in cases:
            scale = 144 / arguments.rounds / 1e6
            result = {
                "sent_mb_a_day": round(totals[name, "sent"] * scale, 2),
                "received_mb_a_day": round(totals[name, "received"] * scale, 2),
            }
            print(name, json.dumps(result), flush=True)


async def measure_commands(local, admin, arguments):
    """Time the commands on a site's state, after a full window of labels and a day of rows."""
    for feature_count in arguments.feature_counts:
        command = await build_command(local, admin)
        labels = _random.integers(21, size=WINDOW_ROW_COUNT + 8640)
        is_labelled = np.arange(len(labels)) < WINDOW_ROW_COUNT
        lines = format_lines(labels, is_labelled, feature_count).splitlines(True)
        start_time = int(time.time()) - 10 * len(lines)
        text = "".join(f"{start_time + 10 * index},{line}" for index, line in enumerate(lines))
        options = {"text": True, "capture_output": True, "check": True}
        subprocess.run(command, input=f"time,{format_header(feature_count)}{text}", **options)
        state_directory = command[command.index("--state") + 1]
        for index in range(arguments.repeats):
            path = local.directory / f"{feature_count}-{index}.backup"
            for words in (
                ["label-requests", "--count", "10", "--state", state_directory],
                ["backup", path, "--state", state_directory],
                ["restore", path, "--state", path.with_suffix(".state")],
            ):
                with record_time(f"site {words[0]}, {feature_count} features"):
                    subprocess.run([*command[:4], *words], **options)
        print_times()


SECTIONS = {
    "speed": measure_speed,
    "million": measure_million,
    "sdk": measure_sdk,
    "flash": measure_flash,
    "day": measure_day,
    "memory": measure_memory,
    "traffic": measure_traffic,
    "commands": measure_commands,
}


async def measure_sections(local, arguments):
    async with AdminClient(local.cluster) as admin:
        for name in arguments.sections:
            await SECTIONS[name](local, admin, arguments)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--sections", nargs="+", choices=SECTIONS, default=list(SECTIONS))
    parser.add_argument("--baseline", metavar="PYTHON")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--feature-counts", type=int, nargs="+", default=[256, 512])
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--round-seconds", type=float, default=20)
    parser.add_argument("--day-seconds", type=float, default=432)
    arguments = parser.parse_args()
    arguments.pythons = [sys.executable, *filter(None, [arguments.baseline])]
    with tempfile.TemporaryDirectory() as directory:
        settings = RoundSettings(round_interval_seconds=86_400)
        options = {"compute_thread_count": 1, "front_end_count": 1}
        local = LocalCluster.create(Path(directory), 3, 0, settings, options)
        try:
            local.start()
            local.wait_until_ready()
            asyncio.run(measure_sections(local, arguments))
        finally:
            local.stop()


if __name__ == "__main__":
    main()
