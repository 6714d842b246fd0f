"""Runs this aggregator's etcd member as a child process that cannot outlive the node."""

import asyncio
import collections
import contextlib
import functools
import logging
import math
import os
import platform
import re
import shutil
import subprocess
import sys
import threading
from collections.abc import Mapping
from pathlib import Path
from typing import NamedTuple

import msgspec

from protoblend.config.generations import read_generations
from protoblend.config.node import ConfigError, NodeBundle
from protoblend.control.etcd.exits import find_exit_message
from protoblend.control.etcd.versions import SUPPORTED_VERSIONS, is_supported
from protoblend.control.etcd.wal import RETAINED_FILE_COUNT
from protoblend.runtime.cpus import get_cpu_count

logger = logging.getLogger("protoblend.etcd")

# Sets PR_SET_PDEATHSIG to SIGKILL, which survives exec, and checks that the parent still lives.
# The interpreter may need the node's environment, but etcd gets only that of the second argument.
_LAUNCHER = """
import ctypes, os, sys
if ctypes.CDLL(None).prctl(1, 9) == 0 and os.getppid() == int(sys.argv[1]):
    os.execve(sys.argv[3], sys.argv[3:], dict(item.split("=") for item in sys.argv[2].split()))
sys.exit(1)
"""
_STOP_TIMEOUT_SECONDS = 2.0
_POLL_INTERVAL_SECONDS = 0.02
_CPUS_PER_THREAD = 4
# The largest that etcd recommends. The log between two checkpoints stays far below it.
_QUOTA_BYTES = 8 << 30
# A snapshot needs a new file, and etcd exits if it cannot write one. It keeps the entries since
# the last in memory. See journal/bugs/bug-filling-program-stops-blends.md.
ENTRIES_PER_SNAPSHOT, _ENTRIES_PER_SNAPSHOT_ON_FULL_DISK = 5000, 100_000
# A Go panic prints a stack for each goroutine after its message.
_MAX_KEPT_LINE_COUNT = 5000
# Inherited ETCD_* and proxy variables would override or break the flags.
ETCD_ENVIRONMENT = {"ETCD_UNSUPPORTED_ARCH": "arm64"} if platform.machine() == "aarch64" else {}


class EtcdProgram(NamedTuple):
    path: str
    version: tuple[int, int]


def find_etcd_program(bundle: NodeBundle) -> EtcdProgram:
    """Raises `ConfigError` unless `etcd_program` is a supported etcd."""
    path = shutil.which(bundle.config.etcd_program)
    if path is None:
        raise ConfigError(
            f"etcd_program {bundle.config.etcd_program!r} was not found; install etcd "
            "(Debian: etcd-server) or set that key in node.toml"
        )
    return EtcdProgram(path, _read_version(path, os.stat(path).st_ctime_ns))


@functools.cache
def _read_version(path: str, ctime_ns: int) -> tuple[int, int]:
    """`ctime_ns` is part of the cache key, so an upgraded program is asked again."""
    result = subprocess.run([path, "--version"], capture_output=True, env=ETCD_ENVIRONMENT)
    output = result.stdout or result.stderr
    match = re.search(rb"etcd Version: (\d+)\.(\d+)\.(\d+)", output)
    if match is None or not is_supported(tuple(map(int, match.groups()))):
        first_line = output.decode(errors="replace").partition("\n")[0]
        raise ConfigError(
            f"etcd_program {path} reports {first_line!r}; expected {SUPPORTED_VERSIONS}"
        )
    return int(match[1]), int(match[2])


def _is_disk_full(bundle: NodeBundle) -> bool:
    with contextlib.suppress(OSError):
        return shutil.disk_usage(bundle.data_directory).free < bundle.config.min_free_disk_bytes
    return False


def _reuse_next_wal_file(wal_directory: Path) -> None:
    """etcd allocates its next file as 0.tmp and 1.tmp in turn, but each start uses 0.tmp."""
    with contextlib.suppress(OSError):
        if paths := list(wal_directory.glob("[01].tmp")):
            max(paths, key=lambda path: path.stat().st_blocks).replace(wal_directory / "0.tmp")


class EtcdProcess:
    def __init__(
        self, bundle: NodeBundle, directory: Path, peer_urls: Mapping[str, str], *, is_new: bool
    ) -> None:
        """Start the member. etcd ignores `peer_urls` and `is_new` once `directory` has a WAL."""
        config, node = bundle.config, bundle.config.node
        listener = msgspec.structs.replace(node, host=config.listen_host)
        election_timeout_ms = round(config.etcd_election_timeout_seconds * 1000)
        program = find_etcd_program(bundle)
        # etcd 3.6 renamed this flag, and 3.7 exits on the old name.
        experimental = "experimental-" if program.version < (3, 6) else ""
        options: dict[str, object] = {
            "name": node.name,
            "data-dir": directory,
            "listen-client-urls": listener.format_url(node.etcd_client_port),
            "advertise-client-urls": node.format_url(node.etcd_client_port),
            "listen-peer-urls": listener.format_url(node.etcd_peer_port),
            "initial-advertise-peer-urls": node.format_url(node.etcd_peer_port),
            "initial-cluster": ",".join(f"{name}={url}" for name, url in peer_urls.items()),
            "initial-cluster-state": "new" if is_new else "existing",
            "initial-cluster-token": config.cluster_id,
            "election-timeout": election_timeout_ms,
            # The longest that etcd accepts. Heartbeats are most of an idle member's work.
            "heartbeat-interval": election_timeout_ms // 5,
            "pre-vote": "true",
            # It would refuse a learner while any voter is down. A rejoin proves the quorum itself.
            "strict-reconfig-check": "false",
            "snapshot-count": ENTRIES_PER_SNAPSHOT,
            "max-wals": RETAINED_FILE_COUNT,
            # The WAL makes a write durable, so the database can follow in larger batches.
            "backend-batch-interval": "500ms",
            "quota-backend-bytes": _QUOTA_BYTES,
            "logger": "zap",
            "log-level": "debug" if config.log_level == "debug" else "error",
            # The source address of a connection differs from the host behind NAT.
            f"{experimental}peer-skip-client-san-verification": "true",
        }
        if _is_disk_full(bundle):
            options["snapshot-count"] = _ENTRIES_PER_SNAPSHOT_ON_FULL_DISK
            _reuse_next_wal_file(directory / "member/wal")
        for prefix in ("", "peer-"):
            options |= {
                f"{prefix}client-cert-auth": "true",
                f"{prefix}trusted-ca-file": bundle.resolve_path(config.files.ca_certificate),
                f"{prefix}cert-file": bundle.resolve_path(config.files.node_certificate),
                f"{prefix}key-file": bundle.resolve_path(config.files.node_key),
            }
        generations = read_generations(bundle)
        self._bundle, self._admitted_generations = bundle, generations.admitted
        if None not in generations.admitted:
            # The certificate's file ends with a trust anchor that admits only these generations.
            options["trusted-ca-file"] = options["cert-file"]
            options["peer-cert-allowed-hostname"] = generations.required
        # With more threads, each message wakes several, which costs CPU time.
        environment = ETCD_ENVIRONMENT | {
            "GOMAXPROCS": str(math.ceil(get_cpu_count() / _CPUS_PER_THREAD))
        }
        variables = " ".join(map("=".join, environment.items()))
        launcher = [sys.executable, "-I", "-S", "-c", _LAUNCHER, str(os.getpid()), variables]
        flags = [f"--{name}={value}" for name, value in options.items()]
        self._process = subprocess.Popen(
            [*launcher, program.path, *flags],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )
        self._lines: collections.deque[str] = collections.deque(maxlen=_MAX_KEPT_LINE_COUNT)
        self._reader = threading.Thread(target=self._forward_output, name="etcd", daemon=True)
        self._reader.start()

    def _forward_output(self) -> None:
        """etcd mixes JSON, gRPC's plain warnings about closed connections, and Go panics."""
        assert self._process.stdout is not None
        with self._process.stdout as output:
            for line in output:
                level = logging.DEBUG if line.startswith(b"WARNING: ") else logging.WARNING
                self._lines.append(line.decode(errors="replace").rstrip())
                logger.log(level, "%s", self._lines[-1])

    async def read_exit_message(self) -> str:
        """Return why the member has exited, or "" if it did not say."""
        await asyncio.to_thread(self._reader.join, _STOP_TIMEOUT_SECONDS)
        return find_exit_message(self._lines.copy())

    def is_outdated(self) -> bool:
        """Return whether the node admits other generations, which etcd reads only at start."""
        try:
            return read_generations(self._bundle).admitted != self._admitted_generations
        except ConfigError:
            # The certificate is being copied. Until it is whole, the member keeps running.
            return False

    def get_exit_status(self) -> int | None:
        return self._process.poll()

    def kill(self) -> None:
        self._process.kill()

    async def stop(self) -> None:
        """SIGTERM lets a leader hand over first. A member without a quorum needs SIGKILL."""
        if _is_disk_full(self._bundle):
            # After SIGTERM, etcd frees its next WAL file, and another program may take the space.
            self._process.kill()
        self._process.terminate()
        try:
            for _ in range(round(_STOP_TIMEOUT_SECONDS / _POLL_INTERVAL_SECONDS)):
                if self._process.poll() is not None:
                    break
                await asyncio.sleep(_POLL_INTERVAL_SECONDS)
        finally:
            self._process.kill()
        await asyncio.to_thread(self._process.wait)
