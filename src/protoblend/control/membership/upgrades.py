"""Raises the cluster's feature level and algorithm version once every node supports them.

See journal/feature-levels.md and journal/oldest-supported-release.md.
"""

import logging
from collections.abc import Callable

from protoblend.control.consensus.follower import LogFollower
from protoblend.control.membership.heartbeats import FailureDetector, Heartbeat
from protoblend.control.state.commands import FEATURE_LEVEL_0_3_1, NEWEST_VERSIONS, RaiseVersions
from protoblend.control.state.machine import ClusterState
from protoblend.protocol.admin import ClusterVersions, Versions
from protoblend.replication.voters import get_majority_size

logger = logging.getLogger(__name__)


def get_upgrade_reason(state: ClusterState) -> str | None:
    """Return why a node accepts no site and no change, which is so below the level of 0.3.1."""
    if state.feature_level >= FEATURE_LEVEL_0_3_1:
        return None
    return (
        f"the cluster has feature level {state.feature_level}, and this node needs "
        f"{FEATURE_LEVEL_0_3_1}; if a node runs an earlier release, upgrade to 0.3.1 first"
    )


class Upgrader:
    """Every aggregator runs one. `RaiseVersions` never lowers a version, so overlap is safe."""

    def __init__(
        self,
        follower: LogFollower,
        heartbeats: FailureDetector,
        create_heartbeat: Callable[[], Heartbeat],
    ) -> None:
        self._follower = follower
        self._heartbeats = heartbeats
        self._create_heartbeat = create_heartbeat
        self._is_registered = False

    async def register_worker(self) -> None:
        """Make this worker one of the log's writers, so that upgrades wait while it is stopped."""
        if self._is_registered:
            return
        if self._create_heartbeat().address.name not in await self._follower.log.list_writers():
            # An entry that every release can apply, and that changes nothing.
            epoch = self._follower.state.membership.epoch
            await self._follower.submit(RaiseVersions(epoch=epoch, versions=Versions()))
            logger.info("registered this worker in the commit log")
        self._is_registered = True

    async def get_versions(self) -> ClusterVersions:
        """Return the versions in use, and those that each node supports."""
        # The log's writers include workers that have been down since before this node started.
        names = await self._follower.log.list_writers()
        state = self._follower.state
        own_heartbeat = self._create_heartbeat()
        heartbeats = self._heartbeats.get_live_heartbeats()
        heartbeats[own_heartbeat.address.name] = own_heartbeat
        names |= heartbeats.keys() | self._heartbeats.nodes.keys()
        names -= set(state.membership.removed_names)
        names |= state.membership.all_voters.keys()
        return ClusterVersions(
            current=Versions(state.feature_level, state.settings.algorithm_version),
            is_algorithm_pinned=state.has_algorithm_pin,
            nodes={
                name: heartbeats[name].versions if name in heartbeats else None
                for name in sorted(names)
            },
        )

    async def raise_versions(self) -> None:
        if not self._is_raised_by(NEWEST_VERSIONS):
            return
        epoch = self._follower.state.membership.epoch
        nodes = (await self.get_versions()).nodes
        supported = [versions for versions in nodes.values() if versions is not None]
        common = Versions(
            min(versions.feature_level for versions in supported),
            min(versions.algorithm_version for versions in supported),
        )
        if len(supported) < len(nodes):
            # Only stored data has a level below that of 0.3.1, so a silent node does not hold it.
            voter_names = self._follower.state.membership.voters.keys()
            live_count = sum(nodes[name] is not None for name in voter_names)
            if live_count < get_majority_size(len(voter_names)):
                return
            common = Versions(min(common.feature_level, FEATURE_LEVEL_0_3_1))
        if common.feature_level >= FEATURE_LEVEL_0_3_1 and self._is_raised_by(common):
            await self._follower.submit_or_raise(RaiseVersions(epoch=epoch, versions=common))
            logger.info("raised the versions to %s", common)

    def _is_raised_by(self, versions: Versions) -> bool:
        state = self._follower.state
        return versions.feature_level > state.feature_level or (
            versions.algorithm_version > state.settings.algorithm_version
            and not state.has_algorithm_pin
        )
