"""How long `protoblend backup` takes for one round of a large fleet, on three local nodes.

python -m benchmarks.large_backup SITE_COUNT UPLOAD_SIZE_BYTES [PROGRAM...]

Each PROGRAM is a `protoblend` executable, and is timed once in the given order. The cluster starts
from a generated backup, whose uploads are random bytes.
"""

import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import msgspec

from benchmarks.withdrawals import issue_tokens
from protoblend.admin import archives
from protoblend.admin.backup.backups import RestoreOptions, restore_backup
from protoblend.admin.backup.members import write_state
from protoblend.admin.client.api import split_batches
from protoblend.admin.provisioning import bundles
from protoblend.admin.provisioning.launcher import LocalCluster
from protoblend.config.cluster import Cluster
from protoblend.control.state import commands, sealing
from protoblend.control.state.initial_state import create_initial_state
from protoblend.protocol.rounds import Manifest, RoundRecord, RoundSettings
from protoblend.protocol.uploads import compute_digest
from protoblend.replication.voters import Membership
from protoblend.storage.parts import split_payload
from protoblend.storage.segments import SegmentKey


def write_backup(path: Path, cluster: Cluster, site_count: int, size_bytes: int) -> None:
    settings = RoundSettings(round_interval_seconds=3600)
    state = create_initial_state(settings, Membership(voters={}), time.time(), None)
    issue_tokens(state, site_ids := [f"site-{index:07}" for index in range(site_count)])
    admin = sealing.create_operator(cluster.admin_token.encode(), "admin", time.time())
    state.operators = sealing.seal_for_admins({"admin": admin}, [sealing.create_site_key()])
    state.site_key_count = 1
    state.apply(commands.CloseRound(round=1, closed_at=time.time(), is_scheduled=False))
    with archives.create_archive(path, "backup", cluster) as archive:
        digests: list[bytes] = []
        for batch in split_batches(site_ids, 256):
            payloads = [os.urandom(size_bytes) for _ in batch]
            archives.write_records(archive, SegmentKey("uploads", 1), payloads)
            digests += map(compute_digest, payloads)
        manifest = Manifest(
            record=RoundRecord(round=1),
            site_ids=site_ids,
            sequences=[1] * site_count,
            digests=b"".join(digests),
        )
        records = split_payload(msgspec.msgpack.encode(manifest))
        archives.write_records(archive, SegmentKey("manifest", 1), list(records.values()))
        closed = state.closed_rounds[1]
        closed.site_count = closed.upload_count = site_count
        closed.manifest_digest, state.unsealed_rounds = list(records)[-1], {}
        write_state(archive, state, cluster.config.cluster_id)


def time_backups(root: Path, site_count: int, size_bytes: int, programs: list[str]) -> None:
    source, path = bundles.create_cluster(root / "source", [None] * 3), root / "backup.zip"
    write_backup(path, source, site_count, size_bytes)
    restore_backup(path, root / "prod", RestoreOptions(None, source.directory, True))
    with LocalCluster(root / "prod") as local:
        for program in programs:
            path.unlink()
            start_time = time.monotonic()
            command = program, "backup", path, "--without-secrets", "--cluster", local.directory
            subprocess.run(command, check=True)
            seconds = time.monotonic() - start_time
            print(f"{program}: {path.stat().st_size / 1e6:,.0f} MB in {seconds:.1f} s", flush=True)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        arguments = int(sys.argv[1]), int(sys.argv[2]), sys.argv[3:] or ["protoblend"]
        time_backups(Path(directory), *arguments)
