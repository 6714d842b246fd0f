"""The background loops of a state process, with their intervals and preconditions."""

import functools
from collections.abc import Awaitable, Callable

from protoblend.config.node import ConfigError
from protoblend.control.archive.retention import delete_expired_segments
from protoblend.control.membership.heartbeats import HEARTBEAT_INTERVAL_SECONDS
from protoblend.control.membership.roles import Loop
from protoblend.node.state import conditions
from protoblend.node.state.conditions import ConditionPublisher
from protoblend.node.state.wiring import Node
from protoblend.protocol.parameters import validate_parameters
from protoblend.replication.disk import SegmentDisk
from protoblend.runtime.tasks import run_periodically
from protoblend.serving.ipc.supervisor import restart_child


async def start_node(node: Node) -> list[Loop]:
    """Bind the public port, check the disk, and return the loops to run. Raises `ConfigError`."""
    config, replication, rounds = node.bundle.config, node.replication, node.rounds
    settings, follower = config.initial_settings, replication.follower
    try:
        # The first round would pin these parameters, and never get its blends.
        validate_parameters(settings.strategy, settings.parameters)
    except ValueError as error:
        raise ConfigError(f"initial_settings.parameters: {error}") from None
    await node.sites.front_ends.bind_port()
    loops = await replication.role.start()
    loops += [
        node.sites.front_ends.run_front_ends(),
        restart_child(replication.storage.run_process),
        run_periodically(node.sites.lifecycle.publish_status, 0),
        run_periodically(node.sites.delivery.watch_log, 0),
        restart_child(
            functools.partial(rounds.compute.run_process, replication.storage.handover_descriptor)
        ),
        follower.run(),
        run_periodically(follower.confirm_state, 0.5, lambda: follower.failure is not None),
        run_periodically(replication.heartbeats.send_heartbeats, HEARTBEAT_INTERVAL_SECONDS),
        run_periodically(ConditionPublisher(node).publish_conditions, 0),
        run_periodically(
            functools.partial(_delete_expired_segments, node), 5.0, lambda: _may_delete(node)
        ),
    ]
    if follower.record_log is not None:
        loops.append(run_periodically(follower.record_log.poll_etcd, 0))
    steps: list[tuple[Callable[[], Awaitable[object]], float]] = [
        (node.access.authenticator.save_operators, 0.1),
        (node.access.issuer.import_secrets, 1.0),
    ]
    if config.node.role == "aggregator":
        steps += [
            (rounds.clock.close_round_when_due, 0.001),
            (replication.upgrader.raise_versions, 1.0),
        ]
        loops += _create_maintenance_loops(node)
    else:
        steps.append((replication.upgrader.register_worker, 0.1))
    is_following = functools.partial(conditions.is_following, node)
    return loops + [run_periodically(step, seconds, is_following) for step, seconds in steps]


def _create_maintenance_loops(node: Node) -> list[Loop]:
    """Return an aggregator's loops whose work grows with the fleet."""
    may_maintain = functools.partial(conditions.may_maintain, node)
    may_repair = functools.partial(conditions.may_repair, node)
    replication = node.replication
    return [
        run_periodically(replication.checkpointer.maintain_log, 1.0, may_maintain),
        run_periodically(replication.repairer.repair, 2.0, may_repair),
    ]


def _may_delete(node: Node) -> bool:
    """Once an old disk is admitted, its expired segments must make room for the backfill."""
    replication = node.replication
    is_admitted = replication.role.get_disk_id() is not None
    return conditions.is_following(node) or (is_admitted and replication.follower.failure is None)


async def _delete_expired_segments(node: Node) -> None:
    replica, state = node.replication.replicator.replica, node.replication.follower.state
    round_seconds = state.open_round.record.duration_seconds
    await replica.upload_disk.call(SegmentDisk.expire_caches, round_seconds)
    await delete_expired_segments(replica, state)
