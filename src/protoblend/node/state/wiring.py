"""Builds the components of a state process, in groups, and connects them."""

import functools
from collections.abc import Callable
from dataclasses import dataclass

from protoblend.config.node import NodeBundle
from protoblend.config.tls import NodeTls
from protoblend.control.archive.checkpointer import Checkpointer
from protoblend.control.archive.manifests import ReceiptArchive
from protoblend.control.archive.reader import RecordReader
from protoblend.control.archive.repair import Repairer
from protoblend.control.consensus.announcements import announce_index
from protoblend.control.consensus.follower import LogFollower
from protoblend.control.consensus.record_log import RecordLog
from protoblend.control.etcd.client import EtcdClient
from protoblend.control.etcd.log import EtcdLog
from protoblend.control.log.interface import CommitLog
from protoblend.control.log.sqlite_log import SqliteLog
from protoblend.control.membership.heartbeats import FailureDetector, Heartbeat
from protoblend.control.membership.roles import AggregatorRole, EmbeddedRole, Role, WorkerRole
from protoblend.control.membership.upgrades import Upgrader
from protoblend.control.state.commands import FEATURE_LEVEL_0_4_0
from protoblend.delivery.blend_source import BlendSource
from protoblend.delivery.long_poll import Delivery
from protoblend.ingest.batcher import UploadBatcher
from protoblend.ingest.storage.client import StorageClient
from protoblend.ingest.uploads import Ingest
from protoblend.node.state.dispatcher import Dispatcher
from protoblend.node.state.front_ends import FrontEndPool
from protoblend.node.state.lifecycle import SiteLifecycle
from protoblend.node.state.readiness import KernelCheck, Readiness
from protoblend.replication.disk import create_disk
from protoblend.replication.http_client import HttpClient
from protoblend.replication.node_client import NodeClient
from protoblend.replication.quorum import WriteToQuorum
from protoblend.replication.replica import Replica
from protoblend.replication.replicator import Replicator
from protoblend.replication.segment_copy import SegmentCopier
from protoblend.reporting.absent_sites import ABSENT_SITES_FILE, AbsentSites
from protoblend.reporting.cache_file import CacheFile
from protoblend.reporting.live_nodes import LiveNodes
from protoblend.reporting.summaries import Summarizer
from protoblend.reporting.table_loader import TableLoader
from protoblend.rounds.clock import ROUND_TIMER_FILE, RoundClock, RoundTimer
from protoblend.rounds.inputs import RoundInputs
from protoblend.rounds.owners import Owners
from protoblend.rounds.pool import ComputePool
from protoblend.rounds.recomputer import BlendRecomputer
from protoblend.rounds.results import RoundResults
from protoblend.rounds.scheduler import Scheduler
from protoblend.rounds.upload_cache import UploadCache
from protoblend.runtime.cpus import get_cpu_count
from protoblend.serving.access.authentication import Authenticator
from protoblend.serving.access.bundle_secrets import BundleSecrets
from protoblend.serving.access.issuer import Issuer
from protoblend.serving.metrics import Metrics
from protoblend.storage.blend_cache import AsyncBlendCache, BlendCache

_LIVE_ROUND_NICENESS = 1
_OLD_ROUND_NICENESS = 8


@dataclass(frozen=True)
class Replication:
    """The commit log, the stored records, and the other nodes that hold them."""

    client: NodeClient
    heartbeats: FailureDetector
    storage: StorageClient
    replicator: Replicator
    follower: LogFollower
    reader: RecordReader
    archive: ReceiptArchive
    repairer: Repairer
    checkpointer: Checkpointer
    role: Role
    upgrader: Upgrader


@dataclass(frozen=True)
class Rounds:
    """Closes rounds and computes their blends."""

    clock: RoundClock
    owners: Owners
    kernel_check: KernelCheck
    inputs: RoundInputs
    scheduler: Scheduler
    results: RoundResults
    blends: BlendSource


@dataclass(frozen=True)
class Access:
    """Checks and issues tokens."""

    authenticator: Authenticator
    issuer: Issuer


@dataclass(frozen=True)
class SiteService:
    """Takes the sites' uploads and delivers their blends."""

    delivery: Delivery
    front_ends: FrontEndPool
    lifecycle: SiteLifecycle


@dataclass(frozen=True)
class Views:
    """The site summaries that the report and the dashboard share."""

    live_nodes: LiveNodes
    summarizer: Summarizer
    tables: TableLoader


@dataclass(frozen=True)
class Node:
    bundle: NodeBundle
    metrics: Metrics
    replication: Replication
    rounds: Rounds
    access: Access
    sites: SiteService
    views: Views
    readiness: Readiness


def create_node(bundle: NodeBundle, http_client: HttpClient, tls: NodeTls) -> Node:
    # These two callbacks go to components that `readiness` and `rounds` are built from.
    def create_heartbeat() -> Heartbeat:
        heartbeat = readiness.create_heartbeat()
        heartbeat.has_unfinished_rotation = tls.has_unfinished_rotation
        heartbeat.certificate_expiries = tls.certificate_expiries
        return heartbeat

    def is_first_aggregator() -> bool:
        return rounds.owners.is_first_aggregator(bundle.config.node.name)

    metrics = Metrics()
    replication = _create_replication(bundle, http_client, create_heartbeat, is_first_aggregator)
    access = _create_access(bundle, replication)
    rounds = _create_rounds(bundle, metrics, replication, create_heartbeat)
    sites = _create_site_service(bundle, metrics, replication, rounds, access.authenticator)
    views = _create_views(bundle, replication, rounds.results)
    readiness = Readiness(
        bundle.config.node,
        replication.role,
        replication.follower,
        replication.replicator.replica,
        rounds.kernel_check,
        rounds.scheduler,
        sites.front_ends,
        replication.storage,
    )
    return Node(bundle, metrics, replication, rounds, access, sites, views, readiness)


def _create_replication(
    bundle: NodeBundle,
    http_client: HttpClient,
    create_heartbeat: Callable[[], Heartbeat],
    is_first_aggregator: Callable[[], bool],
) -> Replication:
    config, data_directory = bundle.config, bundle.data_directory
    name = config.node.name
    # Assigned last. The callbacks below read it only after this function has returned.
    role: Role

    def list_etcd_urls(*, is_verified: bool = False) -> list[str]:
        nodes = role.list_verified_etcd_nodes() if is_verified else role.list_etcd_nodes()
        urls = (node.format_url(node.etcd_client_port) for node in nodes if node.etcd_client_port)
        return list(dict.fromkeys(urls))

    client = NodeClient(http_client, config.cluster_id)
    heartbeats = FailureDetector(
        config.node, client, create_heartbeat, lambda: role.list_aggregators()
    )
    storage = StorageClient(bundle, lambda: role.get_disk_id())
    replica = Replica(create_disk(bundle), storage, lambda: role.get_disk_id())

    def choose_upload_writer() -> WriteToQuorum:
        """A node of 0.3.1 has no storage process, and takes uploads as it takes manifests."""
        has_links = follower.state.feature_level >= FEATURE_LEVEL_0_4_0
        return storage.write_uploads if has_links else replicator.write_over_http

    replicator: Replicator = Replicator(
        replica, client, heartbeats.list_live_nodes, choose_upload_writer
    )
    etcd = EtcdClient(http_client, list_etcd_urls)
    verified_etcd = etcd.select_members(functools.partial(list_etcd_urls, is_verified=True))
    log: CommitLog
    if config.commit_log == "etcd":
        etcd_log = EtcdLog(
            verified_etcd, config.cluster_id, name, lambda: len(role.list_aggregators())
        )
        log = RecordLog(config.node, client, etcd_log, lambda: role.list_aggregators())
    else:
        log = SqliteLog(data_directory / "commit-log.sqlite", config.cluster_id)
    follower = LogFollower(
        log,
        replicator,
        heartbeats.count_live_workers,
        functools.partial(announce_index, client, heartbeats.list_live_nodes),
    )
    reader = RecordReader(follower, replicator)
    archive = ReceiptArchive(follower, reader)
    copier = SegmentCopier(replica, client, heartbeats.list_live_nodes)
    repairer = Repairer(follower, replicator, reader, archive, copier)
    checkpointer = Checkpointer(follower, replicator, archive, is_first_aggregator)
    if config.node.role == "worker":
        role = WorkerRole(bundle, follower, replicator, heartbeats, etcd)
    elif config.commit_log == "sqlite":
        role = EmbeddedRole(bundle, follower, replicator, heartbeats)
    else:
        role = AggregatorRole(
            bundle, follower, replicator, heartbeats, repairer, checkpointer, etcd
        )
    return Replication(
        client,
        heartbeats,
        storage,
        replicator,
        follower,
        reader,
        archive,
        repairer,
        checkpointer,
        role,
        Upgrader(follower, heartbeats, create_heartbeat),
    )


def _create_access(bundle: NodeBundle, replication: Replication) -> Access:
    secrets, follower = BundleSecrets(bundle), replication.follower

    def get_waiting_reason() -> str | None:
        """Blends need no approved disk on this node while a majority confirms its state."""
        return None if follower.is_read_only else replication.role.get_waiting_reason()

    authenticator = Authenticator(bundle, secrets, follower, get_waiting_reason)
    return Access(authenticator, Issuer(secrets, follower, authenticator))


def _create_rounds(
    bundle: NodeBundle,
    metrics: Metrics,
    replication: Replication,
    create_heartbeat: Callable[[], Heartbeat],
) -> Rounds:
    name, follower = bundle.config.node.name, replication.follower
    timer_file = CacheFile(bundle.data_directory / ROUND_TIMER_FILE, RoundTimer)
    clock = RoundClock(
        follower, replication.heartbeats, timer_file.read_content(), timer_file.start_write
    )
    owners = Owners(replication.heartbeats, create_heartbeat)
    kernel_check = KernelCheck()
    thread_count = bundle.config.compute_thread_count or get_cpu_count()
    live_pool = ComputePool(
        thread_count, _LIVE_ROUND_NICENESS, kernel_check.is_verified, kernel_check.get_failure
    )
    old_pool = ComputePool(
        thread_count, _OLD_ROUND_NICENESS, kernel_check.is_verified, kernel_check.get_failure
    )

    def get_round_identity(round_number: int) -> str | None:
        """A cluster that is founded again keeps its identifier, but not its closing times."""
        state = follower.current_state
        closed = None if state is None else state.closed_rounds.get(round_number)
        return None if closed is None else f"{bundle.config.cluster_id} {closed.closed_at!r}"

    cache_path = bundle.data_directory / "blend-cache.sqlite"
    cache = AsyncBlendCache(BlendCache(cache_path, get_round_identity))
    inputs = RoundInputs(
        follower,
        replication.archive,
        UploadCache(replication.reader),
        functools.partial(owners.rank_shards, name),
        clock.get_seconds_until_close,
    )
    scheduler = Scheduler(name, follower, inputs, owners, live_pool, metrics)
    recomputer = BlendRecomputer(follower, inputs, old_pool, cache)
    results = RoundResults(scheduler, recomputer, inputs)
    blends = BlendSource(name, follower, scheduler, recomputer, owners, cache, replication.client)
    return Rounds(clock, owners, kernel_check, inputs, scheduler, results, blends)


def _create_site_service(
    bundle: NodeBundle,
    metrics: Metrics,
    replication: Replication,
    rounds: Rounds,
    authenticator: Authenticator,
) -> SiteService:
    follower, clock, owners = replication.follower, rounds.clock, rounds.owners
    batcher = UploadBatcher(follower, replication.replicator, lambda: len(owners.serving_nodes) - 1)
    ingest = Ingest(follower, replication.archive, replication.reader, batcher, clock, metrics)
    poll_limit_seconds = bundle.config.poll_limit_seconds
    delivery = Delivery(
        follower, authenticator, rounds.blends, owners, clock, metrics, poll_limit_seconds
    )
    dispatcher = Dispatcher(authenticator, follower, clock, owners, ingest, delivery)
    front_ends = FrontEndPool(bundle, dispatcher.handle_call, metrics)
    lifecycle = SiteLifecycle(
        front_ends,
        follower,
        rounds.scheduler,
        delivery,
        replication.role,
        replication.heartbeats,
        owners,
        clock,
    )
    return SiteService(delivery, front_ends, lifecycle)


def _create_views(bundle: NodeBundle, replication: Replication, results: RoundResults) -> Views:
    live_nodes = LiveNodes(replication.client, replication.heartbeats.list_live_nodes)
    summarizer = Summarizer(results, live_nodes)
    file = CacheFile(bundle.data_directory / ABSENT_SITES_FILE, AbsentSites)
    tables = TableLoader(replication.follower, results, summarizer, file)
    return Views(live_nodes, summarizer, tables)
