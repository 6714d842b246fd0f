"""Builds the C++ driver, runs its processes, and reads their output."""

import asyncio
import collections
import enum
import functools
import os
import resource
import shlex
import subprocess
from dataclasses import dataclass
from pathlib import Path

import numpy as np

# As in driver/client.h.
_MAX_CONNECTIONS_PER_SITE = 4
# On the loopback interface, each process has its own source address, and so all ports.
_MAX_CONNECTIONS_PER_PROCESS = 20_000
_SPARE_DESCRIPTOR_COUNT = 32
# `Role` in driver/site.h.
SiteRole = enum.IntEnum("SiteRole", "ORDINARY BUSY JOINING", start=0)
# `Kind` and `Record` in driver/recorder.h.
Kind = enum.IntEnum("Kind", "UPLOAD RECEIPT REFUSAL BLEND CLOSE TICK HANDSHAKE FAILURE", start=0)
RECORD_TYPE = np.dtype(
    [(name, "u4") for name in ("kind", "site_index", "sequence", "value", "round", "node")]
    + [("due_time", "f8"), ("time", "f8")]
    + [("digest", "V32"), ("input_digest", "V32")]
)


@dataclass
class DriverOutput:
    records: np.ndarray
    # Group, such as `failure` or `violation` -> name -> the sum over the processes.
    counters: dict[str, collections.Counter]
    # (rule, detail) of each process's first three violations of each rule.
    findings: list[tuple[str, str]]
    process_count: int

    @functools.cached_property
    def _records_by_kind(self):
        return {kind: self.records[self.records["kind"] == kind] for kind in Kind}

    def select_records(self, kind, round_number=None):
        records = self._records_by_kind[kind]
        return records if round_number is None else records[records["round"] == round_number]


def build_driver(directory):
    """Compile the driver into `directory`, and return its path. CXXFLAGS can select BoringSSL."""
    source, program = Path(__file__).parent / "driver/main.cpp", directory / "driver"
    flags = ["-std=c++20", "-O1", "-Wall", "-Wextra", *shlex.split(os.environ.get("CXXFLAGS", ""))]
    subprocess.run(["c++", *flags, source, "-o", program, "-lssl", "-lcrypto", "-lz"], check=True)
    return program


class DriverProcesses:
    """Each of `site_lines` is "INDEX SITE_ID TOKEN TEMPLATE_OFFSET ROLE" and a newline."""

    def __init__(self, program, site_lines):
        self._program, self._processes = program, []
        hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
        connection_limit = min(hard_limit, _MAX_CONNECTIONS_PER_PROCESS) - _SPARE_DESCRIPTOR_COUNT
        min_count = -(-len(site_lines) // (connection_limit // _MAX_CONNECTIONS_PER_SITE))
        count = max(min_count, min(len(os.sched_getaffinity(0)), len(site_lines)))
        self._paths = [program.with_name(f"sites-{index}") for index in range(count)]
        for index, path in enumerate(self._paths):
            path.write_text("".join(site_lines[index::count]))
        self._lines = []

    async def start_processes(self, seed, **options):
        for index, path in enumerate(self._paths):
            loopback_address = f"127.1.{index // 250}.{1 + index % 250}"
            is_loopback = options["node_addresses"].startswith("127.")
            options |= {
                "seed": seed + index,
                "source_address": loopback_address if is_loopback else "0.0.0.0",
                "sites_path": path,
                "records_path": path.with_suffix(".records"),
            }
            arguments = (f"{name}={value}" for name, value in options.items())
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
            process = await asyncio.create_subprocess_exec(self._program, *arguments, **pipes)
            self._processes.append(process)

    async def wait_until_finished(self):
        async def read_lines(process, last_line):
            while (line := await process.stdout.readline()) != last_line:
                if not line:
                    raise RuntimeError(f"a driver process exited with {await process.wait()}")
                self._lines.append(line.decode().rstrip())

        await asyncio.gather(*(read_lines(other, b"delivered\n") for other in self._processes))
        for process in self._processes:
            process.stdin.write(b"\n")
        await asyncio.gather(*(read_lines(other, b"finished\n") for other in self._processes))

    async def stop_processes(self):
        """End the processes, finished or not, and save their lines beside their records."""
        for process in self._processes:
            process.stdin.close()
        for process in self._processes:
            self._lines += (await process.stdout.read()).decode().splitlines()
            if await process.wait():
                raise RuntimeError(f"a driver process exited with {process.returncode}")
        self._program.with_name("driver.lines").write_text("\n".join(self._lines))


def read_driver_output(directories):
    counters, findings, records = collections.defaultdict(collections.Counter), [], []
    for path in (path for directory in directories for path in directory.glob("driver.lines")):
        for line in path.read_text().splitlines():
            match line.split():
                case "counter", group, name, count:
                    counters[group][name] += int(count)
                case "finding", rule, *words:
                    findings.append((rule, " ".join(words)))
        records += (np.fromfile(other, RECORD_TYPE) for other in path.parent.glob("*.records"))
    return DriverOutput(np.concatenate(records), counters, findings, len(records))
