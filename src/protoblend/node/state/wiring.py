"""Builds the components of a state process, in groups, and connects them."""

import functools
from collections.abc import Callable
from dataclasses import dataclass

from protoblend.config.node import NodeBundle
from protoblend.config.tls import NodeTls
from protoblend.control.archive.checkpointer import Checkpointer
from protoblend.control.archive.lost_records import LOST_RECORDS_FILE, LostRecords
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
from protoblend.delivery.poll_checks import PollChecker
from protoblend.delivery.relay import DeliveryRelay
from protoblend.ingest.batcher import UploadBatcher
from protoblend.ingest.storage.client import SocketPair, StorageClient
from protoblend.ingest.uploads import Ingest
from protoblend.node.state.dispatcher import Dispatcher
from protoblend.node.state.front_ends import FrontEndPool
from protoblend.node.state.lifecycle import SiteLifecycle
from protoblend.node.state.readiness import Readiness
from protoblend.replication.disk import create_disk
from protoblend.replication.http_client import HttpClient
from protoblend.replication.node_client import NodeClient
from protoblend.replication.replica import Replica
from protoblend.replication.replicator import Replicator
from protoblend.replication.segment_copy import SegmentCopier
from protoblend.reporting.cache_file import CacheFile
from protoblend.rounds.clock import ROUND_TIMER_FILE, RoundClock, RoundTimer
from protoblend.rounds.compute_client import ComputeClient
from protoblend.rounds.owners import Owners
from protoblend.routes.registry_calls import RegistryCalls
from protoblend.serving.access.authentication import Authenticator
from protoblend.serving.access.bundle_secrets import BundleSecrets
from protoblend.serving.access.issuer import Issuer
from protoblend.serving.metrics import Metrics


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
    compute: ComputeClient


@dataclass(frozen=True)
class Access:
    """Checks and issues tokens."""

    authenticator: Authenticator
    issuer: Issuer


@dataclass(frozen=True)
class SiteService:
    """Takes the sites' uploads and delivers their blends."""

    delivery: DeliveryRelay
    front_ends: FrontEndPool
    lifecycle: SiteLifecycle


@dataclass(frozen=True)
class Node:
    bundle: NodeBundle
    metrics: Metrics
    replication: Replication
    rounds: Rounds
    access: Access
    sites: SiteService
    readiness: Readiness


def create_node(
    bundle: NodeBundle, http_client: HttpClient, tls: NodeTls, handover: SocketPair
) -> Node:
    # These two callbacks go to components that `readiness` and `rounds` are built from.
    def create_heartbeat() -> Heartbeat:
        heartbeat = readiness.create_heartbeat()
        heartbeat.has_unfinished_rotation = tls.has_unfinished_rotation
        heartbeat.certificate_expiries = tls.certificate_expiries
        return heartbeat

    def is_first_aggregator() -> bool:
        return rounds.owners.is_first_aggregator(bundle.config.node.name)

    metrics = Metrics()
    replication = _create_replication(
        bundle, metrics, http_client, handover, create_heartbeat, is_first_aggregator
    )
    access = _create_access(bundle, replication)
    rounds = _create_rounds(bundle, metrics, replication)
    sites = _create_site_service(bundle, metrics, replication, rounds, access.authenticator)
    readiness = Readiness(
        bundle.config.node,
        replication.role,
        replication.follower,
        replication.replicator.replica,
        rounds.compute,
        sites.front_ends,
        replication.storage,
    )
    return Node(bundle, metrics, replication, rounds, access, sites, readiness)


def _create_replication(
    bundle: NodeBundle,
    metrics: Metrics,
    http_client: HttpClient,
    handover: SocketPair,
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
    storage = StorageClient(bundle, handover, lambda: role.get_disk_id(), metrics)
    replica = Replica(create_disk(bundle), storage, lambda: role.get_disk_id())
    replicator = Replicator(replica, client, heartbeats.list_live_nodes)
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
    lost_records = LostRecords(data_directory / LOST_RECORDS_FILE)
    repairer = Repairer(follower, replicator, reader, archive, copier, lost_records)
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


def _create_rounds(bundle: NodeBundle, metrics: Metrics, replication: Replication) -> Rounds:
    follower = replication.follower
    timer_file = CacheFile(bundle.data_directory / ROUND_TIMER_FILE, RoundTimer)
    clock = RoundClock(
        follower, replication.heartbeats, timer_file.read_content(), timer_file.start_write
    )
    return Rounds(clock, Owners(), ComputeClient(bundle, follower, replication.reader, metrics))


def _create_site_service(
    bundle: NodeBundle,
    metrics: Metrics,
    replication: Replication,
    rounds: Rounds,
    authenticator: Authenticator,
) -> SiteService:
    follower, clock, owners = replication.follower, rounds.clock, rounds.owners
    batcher = UploadBatcher(
        follower, replication.replicator, lambda: len(owners.serving_nodes) - 1, replication.storage
    )
    ingest = Ingest(follower, replication.archive, replication.reader, batcher, clock, metrics)
    checker = PollChecker(follower, authenticator, clock, rounds.compute)
    name = bundle.config.node.name
    delivery = DeliveryRelay(name, follower, checker, rounds.compute, owners, clock, metrics)
    registry = RegistryCalls(follower, replication.heartbeats)
    dispatcher = Dispatcher(authenticator, follower, ingest, registry)
    front_ends = FrontEndPool(bundle, dispatcher.handle_call, delivery, metrics)
    lifecycle = SiteLifecycle(
        front_ends,
        follower,
        rounds.compute,
        delivery,
        replication.role,
        replication.heartbeats,
        owners,
        clock,
    )
    return SiteService(delivery, front_ends, lifecycle)
