"""Real cluster directories whose nodes are simulated, for tests of backup, restore and recovery."""

import asyncio
import itertools
import secrets
import shutil
from types import SimpleNamespace
from unittest.mock import AsyncMock

from protoblend.admin import archives
from protoblend.admin.backup import histories, restoration
from protoblend.admin.backup.backups import RestoreOptions, create_backup, restore_backup
from protoblend.admin.backup.recovery import recover_cluster
from protoblend.admin.provisioning import bundles
from protoblend.config.cluster import load_cluster
from protoblend.control.membership.disk.history import read_restore_snapshot
from protoblend.control.state import commands, sealing
from protoblend.control.state.initial_state import create_initial_state
from protoblend.control.state.snapshots import encode_state
from protoblend.protocol.rounds import RoundSettings
from protoblend.protocol.tokens import compute_verifier, create_operator_token
from protoblend.protocol.uploads import compute_digest
from protoblend.replication.voters import Membership, Voter
from protoblend.storage.segments import SEGMENT_DIRECTORY, SegmentKey, SegmentStore


class OfflineCluster:
    """A started one-node cluster, which stores a checkpoint after each command."""

    def __init__(self, machine, directory):
        self.machine, self.directory = machine, directory
        self.cluster = load_cluster(directory)
        self.data_directory = directory / "node1/data"
        self.is_running = True
        self.log_index = 0
        snapshot = read_restore_snapshot(self.data_directory)
        membership = Membership(voters={"node1": Voter(self.cluster.nodes[0], "disk")})
        self.state = create_initial_state(
            RoundSettings(), membership, machine.read_time(), snapshot
        )
        if machine.feature_level < commands.FEATURE_LEVEL_0_4_0:
            self.state.feature_level = machine.feature_level
            self.state.withdrawn_token_hashes, self.state.has_all_token_hashes = b"", False
        self.first_round = self.state.round
        self._store_checkpoint()

    def _store_checkpoint(self):
        payload = encode_state(self.state)
        store = SegmentStore(self.data_directory / SEGMENT_DIRECTORY)
        store.append(SegmentKey("checkpoint", self.log_index), {compute_digest(payload): payload})

    def apply_command(self, command_type, audit_action, detail="", **fields):
        audit = commands.AuditRecord(self.machine.read_time(), "admin", audit_action, detail)
        assert self.state.apply(command_type(audit=audit, **fields)) is None
        self.state.checkpoint_digests = {self.log_index: bytes(32)}
        self.log_index += 1
        self._store_checkpoint()

    def issue_token(self, site_id):
        """Enroll or rotate the site, and return its token as the site and its verifier."""
        action = "rotate" if self.state.has_token(site_id) else "enroll"
        generation = self.state.get_next_generation(site_id)
        token = commands.TokenRecord(site_id, generation, secrets.token_bytes(16))
        fields = {"key_index": self.state.site_key_count - 1, "tokens": [token], "cohorts": {}}
        self.apply_command(commands.IssueTokens, f"sites {action}", site_id, **fields)
        return site_id, token.verifier

    def change_site(self, action, site_id):
        command_type = commands.DeleteSites if action == "delete" else commands.ChangeSites
        fields = {"site_ids": [site_id]} | ({} if action == "delete" else {"action": action})
        self.apply_command(command_type, f"sites {action}", site_id, **fields)

    def change_operator(self, action, name, token=None):
        operators = dict(self.state.operators)
        key_count = self.state.site_key_count + (action != "operators add")
        if action == "operators remove":
            del operators[name]
        else:
            token = token or create_operator_token()
            operator = sealing.create_operator(token.encode(), "admin", 0.0)
            operators[name] = sealing.seal_site_keys(operator, [bytes(32)] * key_count)
        self.apply_command(
            commands.ChangeOperators,
            action,
            "" if name == "admin" else name,
            previous_revision=self.state.operators_revision,
            operators=operators,
            site_key_count=key_count,
        )

    def rotate_admin_token(self):
        token = create_operator_token()
        self.change_operator("secrets rotate admin", "admin", token)
        (self.directory / "admin.token").write_text(token)

    def close_round(self):
        fields = {"round": self.state.round, "closed_at": self.machine.read_time()}
        self.apply_command(commands.CloseRound, "rounds close", is_scheduled=False, **fields)

    def list_tokens(self):
        return {(key, site.verifier) for key, site in self.state.sites.items() if not site.revoked}

    def accepts_admin_token(self):
        verifier = compute_verifier((self.directory / "admin.token").read_bytes())
        return self.state.operators["admin"].verifier == verifier

    def create_backup(self):
        async def get_snapshot():
            return encode_state(self.state)

        async def list_rounds():
            return []

        async def get_records(key, digests):
            return [self.machine.payloads[digest] for digest in digests]

        client = SimpleNamespace(
            cluster=load_cluster(self.directory),
            get_snapshot=get_snapshot,
            list_rounds=list_rounds,
            get_records=get_records,
            get_absent_sites=AsyncMock(return_value=None),
            pin_retention=AsyncMock(),
            release_retention=AsyncMock(),
        )
        path = self.machine.create_path("backup")
        asyncio.run(create_backup(client, path))
        return path

    def stop(self):
        self.is_running = False

    def lose_disk(self):
        self.stop()
        shutil.rmtree(self.data_directory, ignore_errors=True)

    def delete_directory(self):
        self.stop()
        shutil.rmtree(self.directory)


class OfflineMachine:
    """Has the clock, which advances by a second with each reading. Nothing opens a connection."""

    def __init__(self, directory, monkeypatch):
        self.directory, self.now = directory, 1.8e9
        self.clusters, self.payloads = {}, {}
        # Of the clusters that start from now on.
        self.feature_level = commands.FEATURE_LEVEL
        self._numbers = itertools.count(1)
        for module in (archives, restoration):
            monkeypatch.setattr(module, "time", SimpleNamespace(time=self.read_time))
        monkeypatch.setattr(histories, "_request_snapshot", self._request_snapshot)
        monkeypatch.setattr(restoration, "is_listening", lambda host, port: False)

    def read_time(self):
        self.now += 1
        return self.now

    async def _request_snapshot(self, cluster):
        offline = self.clusters.get(cluster.config.cluster_id)
        return encode_state(offline.state) if offline and offline.is_running else None

    def create_path(self, prefix):
        return self.directory / f"{prefix}-{next(self._numbers)}"

    def _create_host(self):
        return f"127.0.0.1:{10_000 + 10 * next(self._numbers)}"

    def _start_cluster(self, directory):
        offline = OfflineCluster(self, directory)
        self.clusters[offline.cluster.config.cluster_id] = offline
        return offline

    def create_cluster(self, directory=None):
        directory = directory or self.create_path("cluster")
        bundles.create_cluster(directory, [self._create_host()])
        offline = self._start_cluster(directory)
        offline.rotate_admin_token()
        return offline

    def _plan_addresses(self, option):
        return option and bundles.plan_cluster([self._create_host() if option == "host" else None])

    def restore_backup(
        self, path, named=None, addresses=None, *, trusts=False, skips=False, ignored=()
    ):
        """`addresses` is None, or the option "nodes" or "host". Return the started cluster."""
        directory, config = self.create_path("restored"), self._plan_addresses(addresses)
        ignored_directories = [cluster.directory for cluster in ignored]
        options = RestoreOptions(
            config, named and named.directory, trusts, skips, ignored_directories
        )
        self.restoration = restore_backup(path, directory, options)
        return self._start_cluster(directory)

    def recover_cluster(self, named, *, trusts=False):
        directory, cluster = self.create_path("recovered"), load_cluster(named.directory)
        self.restoration = recover_cluster(cluster, [], directory, None, trusts_tokens=trusts)
        return self._start_cluster(directory)
