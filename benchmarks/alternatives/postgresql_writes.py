"""Measure durable 21 KB inserts a second on three replicas of PostgreSQL.

    python -m benchmarks.alternatives.postgresql_writes /usr/lib/postgresql/15/bin

A commit waits for an fsync on two of the three, as a receipt does. PostgreSQL gets its best case:
closed-loop clients without TLS, and no validation, digest, compression or duplicate check. It
refuses to run as root, so root runs it as `nobody`. See journal/alternatives-compared.md.
"""

import argparse
import base64
import contextlib
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from protoblend.admin.provisioning.ports import allocate_ports

PAYLOAD_SIZE_BYTES = 21_670
SETTINGS = [
    "shared_buffers=2GB",
    "max_wal_size=8GB",
    "wal_buffers=64MB",
    "max_connections=600",
    "listen_addresses=127.0.0.1",
    "unix_socket_directories=",
]


class Replicas:
    def __init__(self, arguments, directory, exit_stack):
        self.arguments, self.directory, self.exit_stack = arguments, directory, exit_stack
        self.first_port = allocate_ports(3)
        self.cores = sorted(os.sched_getaffinity(0))
        self.primary_options = ["-h", "127.0.0.1", "-p", self.first_port, "-U", "benchmark"]
        self.process_options = {"cwd": directory}
        if os.getuid() == 0:
            shutil.chown(directory, "nobody")
            self.process_options["user"] = "nobody"

    def create_command(self, cores, program, *words):
        pinning = ["taskset", "-c", ",".join(map(str, cores))]
        return [*pinning, self.arguments.program_directory / program, *map(str, words)]

    def run_client(self, program, *words):
        cores = self.cores[3 * self.arguments.cores_per_node :]
        command = self.create_command(cores, program, *words)
        return subprocess.check_output(command, text=True, **self.process_options)

    def run_query(self, query):
        return self.run_client("psql", *self.primary_options, "-Atc", query, "postgres").strip()

    def start_replica(self, index, *settings):
        core_count = self.arguments.cores_per_node
        cores = self.cores[index * core_count : (index + 1) * core_count]
        options = [f"--{setting}" for setting in (*SETTINGS, *settings)]
        command = self.create_command(
            cores, "postgres", "-D", index, "-p", self.first_port + index, *options
        )
        process = self.exit_stack.enter_context(
            subprocess.Popen(command, stderr=subprocess.DEVNULL, **self.process_options)
        )
        self.exit_stack.callback(process.send_signal, signal.SIGQUIT)
        time.sleep(2)

    def start_replicas(self):
        self.run_client("initdb", "-D", 0, "-U", "benchmark", "--no-sync", "--auth=trust")
        self.start_replica(0, "synchronous_standby_names=ANY 1 (*)")
        for index in (1, 2):
            self.run_client("pg_basebackup", *self.primary_options, "-D", index, "-R", "-c", "fast")
            self.start_replica(index)
        states = self.run_query("select sync_state from pg_stat_replication").split()
        if states != ["quorum", "quorum"]:
            raise RuntimeError(f"the standbys' states are {states}; expected two in the quorum")


def measure_inserts(replicas, client_count, duration_seconds):
    replicas.run_query(
        "create table uploads (id bigserial primary key, payload bytea);"
        "alter table uploads alter payload set storage external"
    )
    script = replicas.directory / "insert.sql"
    script.write_text("insert into uploads (payload) values (convert_to(:payload, 'SQL_ASCII'))")
    payload = base64.b64encode(os.urandom(PAYLOAD_SIZE_BYTES)).decode()[:PAYLOAD_SIZE_BYTES]
    options = ["-n", "-M", "prepared", "-f", script, "-D", f"payload={payload}", "-j", 8]
    options += ["-c", client_count, "-T", duration_seconds]
    output = replicas.run_client("pgbench", *replicas.primary_options, *options, "postgres")
    insert_count = int(re.search(r"processed: (\d+)", output)[1])
    row_count = int(replicas.run_query("select count(*) from uploads"))
    if row_count < insert_count:
        raise RuntimeError(f"the table has {row_count} rows; expected {insert_count}")
    replicas.run_query("drop table uploads; checkpoint")
    return int(re.search(r"tps = (\d+)", output)[1])


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("program_directory", type=Path, help="holds `postgres` and `pgbench`")
    parser.add_argument("--cores-per-node", type=int, default=4)
    parser.add_argument("--clients", type=int, nargs="+", default=[32, 128], help="counts to try")
    parser.add_argument("--seconds", type=int, default=10, help="for each count of clients")
    arguments = parser.parse_args()
    if len(os.sched_getaffinity(0)) <= 3 * arguments.cores_per_node:
        parser.error(f"--cores-per-node {arguments.cores_per_node} leaves the clients no core")
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as exit_stack:
        replicas = Replicas(arguments, Path(directory), exit_stack)
        replicas.start_replicas()
        for client_count in arguments.clients:
            rate = measure_inserts(replicas, client_count, arguments.seconds)
            print(f"PostgreSQL, {client_count} clients: {rate:,} inserts a second", flush=True)


if __name__ == "__main__":
    main()
