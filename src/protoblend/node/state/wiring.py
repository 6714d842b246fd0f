"""Builds a node's components, and runs their background loops."""

import asyncio
import functools
import logging
import os
import time

import aiohttp

from protoblend.aggregation import (
    SUPPORTED_ALGORITHM_VERSIONS,
    validate_parameters,
    verify_version_once,
)
from protoblend.commit_log.commands import NEWEST_VERSIONS
from protoblend.commit_log.etcd_client import EtcdClient
from protoblend.commit_log.etcd_log import EtcdLog
from protoblend.commit_log.sqlite_log import SqliteLog
from protoblend.config.node import ConfigError, NodeBundle
from protoblend.membership.heartbeats import HEARTBEAT_INTERVAL_SECONDS, FailureDetector, Heartbeat
from protoblend.membership.roles import AggregatorRole, EmbeddedRole, Loop, Role, WorkerRole
from protoblend.membership.upgrades import Upgrader
from protoblend.node.state.access.authentication import Authenticator
from protoblend.node.state.access.bundle_secrets import BundleSecrets
from protoblend.node.state.access.issuer import Issuer
from protoblend.node.state.delivery.blend_source import BlendSource
from protoblend.node.state.delivery.long_poll import Delivery
from protoblend.node.state.dispatcher import Dispatcher
from protoblend.node.state.front_ends import FrontEndPool
from protoblend.node.state.ingest.batcher import UploadBatcher
from protoblend.node.state.ingest.uploads import Ingest
from protoblend.node.state.lifecycle import SiteLifecycle
from protoblend.node.state.metrics import Metrics
from protoblend.node.state.rounds.clock import RoundClock
from protoblend.node.state.rounds.inputs import RoundInputs
from protoblend.node.state.rounds.owners import Owners
from protoblend.node.state.rounds.pool import ComputePool
from protoblend.node.state.rounds.recomputer import BlendRecomputer
from protoblend.node.state.rounds.results import RoundResults
from protoblend.node.state.rounds.scheduler import Scheduler
from protoblend.node.state.rounds.upload_cache import UploadCache
from protoblend.node.state.views.live_nodes import LiveNodes
from protoblend.node.state.views.report.recorder import OutcomeRecorder
from protoblend.node.state.views.summaries import Summarizer
from protoblend.node.state.views.table_loader import TableLoader
from protoblend.replication.announcements import announce_index
from protoblend.replication.archive import ReceiptArchive
from protoblend.replication.checkpointer import Checkpointer
from protoblend.replication.follower import LogFollower
from protoblend.replication.node_client import NodeClient
from protoblend.replication.reader import RecordReader
from protoblend.replication.repair import Repairer
from protoblend.replication.replica import Replica
from protoblend.replication.replicator import Replicator
from protoblend.replication.retention import delete_expired_segments
from protoblend.replication.segment_copy import SegmentCopier
from protoblend.runtime.cpus import get_cpu_count
from protoblend.runtime.tasks import run_periodically
from protoblend.storage.blend_cache import BlendCache
from protoblend.storage.segments import SEGMENT_DIRECTORY, SegmentStore

logger = logging.getLogger(__name__)

_LIVE_ROUND_NICENESS = 1
_OLD_ROUND_NICENESS = 8
_MAX_KERNEL_RETRY_SECONDS = 300


class Node:
    def __init__(self, bundle: NodeBundle, session: aiohttp.ClientSession) -> None:
        config, data_directory = bundle.config, bundle.data_directory
        self.bundle = bundle
        self.config = config
        self.name = config.node.name
        self.metrics = Metrics()

        self.client = NodeClient(session, config.cluster_id)
        self.heartbeats = FailureDetector(
            config.node,
            self.client,
            self.create_heartbeat,
            lambda: self.role.list_aggregators(),
        )
        self.store = SegmentStore(data_directory / SEGMENT_DIRECTORY)
        replica = Replica(
            self.name,
            self.store,
            config.min_free_disk_bytes,
            lambda: self.role.get_disk_id(),
        )
        self.replicator = Replicator(replica, self.client, self.heartbeats.list_live_nodes)
        etcd = EtcdClient(session, self._list_etcd_urls)
        self.follower = LogFollower(
            EtcdLog(etcd, config.cluster_id, self.name, lambda: len(self.role.list_aggregators()))
            if config.commit_log == "etcd"
            else SqliteLog(data_directory / "commit-log.sqlite"),
            self.replicator,
            self.heartbeats.count_live_workers,
            functools.partial(announce_index, self.client, self.heartbeats.list_live_nodes),
        )
        self.reader = RecordReader(self.follower, self.replicator)
        self.archive = ReceiptArchive(self.follower, self.reader)
        copier = SegmentCopier(replica, self.client, self.heartbeats.list_live_nodes)
        self.repairer = Repairer(self.follower, self.replicator, self.reader, self.archive, copier)
        self.checkpointer = Checkpointer(
            self.follower, self.replicator, self.archive, self._is_first_aggregator
        )
        self.role: Role
        if config.node.role == "worker":
            self.role = WorkerRole(bundle, self.follower, self.replicator, etcd)
        elif config.commit_log == "sqlite":
            self.role = EmbeddedRole(bundle, self.follower, self.replicator)
        else:
            self.role = AggregatorRole(
                bundle,
                self.follower,
                self.replicator,
                self.heartbeats,
                self.repairer,
                self.checkpointer,
                etcd,
            )

        secrets = BundleSecrets(bundle)
        self.authenticator = Authenticator(
            bundle, secrets, self.follower, self.role.get_waiting_reason
        )
        self.issuer = Issuer(secrets, self.follower, self.authenticator)
        self.upgrader = Upgrader(self.follower, self.heartbeats, self.create_heartbeat)
        self.clock = RoundClock(self.follower, self.heartbeats)
        batcher = UploadBatcher(
            self.follower, self.replicator, lambda: len(self.owners.serving_nodes) - 1
        )
        ingest = Ingest(self.follower, self.archive, self.reader, batcher, self.clock, self.metrics)

        self.is_kernel_verified = asyncio.Event()
        self._kernel_detail = "compiling and checking the aggregation kernel"
        thread_count = config.compute_thread_count or get_cpu_count()
        live_pool = ComputePool(thread_count, _LIVE_ROUND_NICENESS, self.is_kernel_verified)
        old_pool = ComputePool(thread_count, _OLD_ROUND_NICENESS, self.is_kernel_verified)
        cache = BlendCache(data_directory / "blend-cache.sqlite")
        self.owners = Owners(self.heartbeats, self.create_heartbeat)
        self.inputs = RoundInputs(
            self.follower,
            self.archive,
            UploadCache(self.reader),
            lambda: self.owners.select_held_shards(self.name),
            self.clock.get_seconds_until_close,
        )
        self.scheduler = Scheduler(
            self.name, self.follower, self.inputs, self.owners, live_pool, self.metrics
        )
        recomputer = BlendRecomputer(self.follower, self.inputs, old_pool, cache)
        self.results = RoundResults(self.scheduler, recomputer, self.inputs)
        self.live_nodes = LiveNodes(self.client, self.heartbeats.list_live_nodes)
        self.summarizer = Summarizer(self.results, self.live_nodes)
        self.tables = TableLoader(self.follower, self.results, self.summarizer)
        self.blends = BlendSource(
            self.name, self.follower, self.scheduler, recomputer, self.owners, cache, self.client
        )
        self._delivery = Delivery(
            self.follower,
            self.authenticator,
            self.blends,
            self.owners,
            self.clock,
            self.metrics,
            config.poll_limit_seconds,
        )
        dispatcher = Dispatcher(
            self.authenticator,
            self.follower,
            self.clock,
            self.owners,
            ingest,
            self._delivery,
        )
        self.front_ends = FrontEndPool(bundle, dispatcher.handle_call, self.metrics)
        self.sites = SiteLifecycle(
            self.front_ends,
            self.follower,
            self.scheduler,
            self._delivery,
            self.role,
            self.heartbeats,
            self.owners,
            self.clock,
        )

    async def start(self) -> list[Loop]:
        """Check the disk, and return the loops to run. Raises `ConfigError`."""
        settings = self.config.initial_settings
        try:
            # The first round would pin these parameters, and never get its blends.
            validate_parameters(settings.strategy, settings.parameters)
        except ValueError as error:
            raise ConfigError(f"initial_settings.parameters: {error}") from None
        loops = [*await self.front_ends.start(), *await self.role.start()]
        loops += [
            run_periodically(self.sites.publish_status, 0),
            run_periodically(self._delivery.release_polls, 0),
            self.follower.run(),
            run_periodically(self.heartbeats.send_heartbeats, HEARTBEAT_INTERVAL_SECONDS),
            run_periodically(self.scheduler.schedule_shards, 0),
        ]
        steps = [
            (self.inputs.prefetch_periodically, 0),
            (self.blends.cache_absent_site_blends, 0.5),
            (self._delete_expired_segments, 5.0),
            (self.authenticator.save_operators, 0.1),
            (self.issuer.import_secrets, 1.0),
        ]
        if self.config.node.role == "aggregator":
            recorder = OutcomeRecorder(
                self.follower, self.results, self.tables, self._is_first_aggregator
            )
            steps += [
                (self.clock.close_round_when_due, 0.001),
                (self.upgrader.raise_versions, 1.0),
            ]
            loops += [
                run_periodically(recorder.record_outcomes, 0.1, self._may_maintain),
                run_periodically(self.checkpointer.maintain_log, 1.0, self._may_maintain),
                run_periodically(self.repairer.repair, 2.0, self._may_maintain),
            ]
        return loops + [
            run_periodically(step, interval_seconds, self._is_following)
            for step, interval_seconds in steps
        ]

    async def verify_kernel(self) -> None:
        """Until its kernel passes the check, a node stores and votes, but never computes."""
        delay_seconds = 1
        while True:
            try:
                # An earlier version is checked before its first round is prepared.
                await asyncio.to_thread(verify_version_once, NEWEST_VERSIONS.algorithm_version)
                self.is_kernel_verified.set()
                return
            except Exception as error:
                self._kernel_detail = f"this node refuses to compute: {str(error) or repr(error)}"
                logger.exception(self._kernel_detail)
            await asyncio.sleep(delay_seconds)
            delay_seconds = min(2 * delay_seconds, _MAX_KERNEL_RETRY_SECONDS)

    def get_unready_reason(self) -> str | None:
        """Return why this node cannot vote, commit or compute, or None if it can."""
        return self._get_serving_failure() or self.role.get_commit_failure()

    def _get_serving_failure(self) -> str | None:
        if reason := self.role.get_waiting_reason() or self.follower.failure:
            return reason
        if not self.is_kernel_verified.is_set():
            return self._kernel_detail
        version = self.follower.state.open_round.record.algorithm_version
        if version not in SUPPORTED_ALGORITHM_VERSIONS:
            return f"this node lacks algorithm version {version}; upgrade it"
        return self.scheduler.get_kernel_failure() or self.front_ends.get_unready_reason()

    def create_heartbeat(self) -> Heartbeat:
        reason = self.get_unready_reason()
        disk_failure = self.replicator.replica.failure
        return Heartbeat(
            address=self.config.node,
            pid=os.getpid(),
            ready=reason is None,
            disk_failure=self.role.get_disk_failure(),
            is_serving=self._get_serving_failure() is None,
            detail=reason or (f"serving, but {disk_failure}" if disk_failure else "serving"),
            unix_time=time.time(),
            computed_round=self.scheduler.computed_round,
            is_etcd_leader=self.role.is_etcd_leader(),
            disk=self.role.get_disk_report(),
            versions=NEWEST_VERSIONS,
        )

    def _is_following(self) -> bool:
        return self.follower.failure is None and self.role.get_waiting_reason() is None

    def _may_maintain(self) -> bool:
        """Work that grows with the fleet would compete with the blends for the GIL."""
        return self._is_following() and not self.sites.should_defer_maintenance()

    def _is_first_aggregator(self) -> bool:
        nodes = self.owners.serving_nodes.values()
        names = (node.address.name for node in nodes if node.address.role == "aggregator")
        return self.name <= min(names, default=self.name)

    def _list_etcd_urls(self) -> list[str]:
        """This node's own member comes first. Live nodes cover a changed membership."""
        nodes = [
            self.config.node,
            *self.heartbeats.list_live_nodes(),
            *self.role.list_aggregators(),
        ]
        urls = (node.format_url(node.etcd_client_port) for node in nodes if node.etcd_client_port)
        return list(dict.fromkeys(urls))

    async def _delete_expired_segments(self) -> None:
        is_worker = self.config.node.role == "worker"
        self.replicator.replica.uploads.expire_caches()
        await delete_expired_segments(self.store, self.follower.state, is_worker=is_worker)
