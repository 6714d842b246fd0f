"""Keeps stale etcd members from answering a new learner.

A learner takes its identifier from the first member that answers, and one that is cut off from the
quorum gives out a removed identifier. So the learner's node announces it in its disk report. Each
other node confirms that once its own member is current or stopped.
"""

import asyncio
import contextlib

from protoblend.control.etcd.members import EtcdMembers
from protoblend.control.membership.disk.guard import DiskReport
from protoblend.control.membership.disk_recorder import DiskStateRecorder
from protoblend.control.membership.heartbeats import FailureDetector
from protoblend.protocol.errors import ProblemError
from protoblend.runtime.tasks import sleep_coarsely

_POLL_INTERVAL_SECONDS = 0.2
# Longer than an election.
_READ_TIMEOUT_SECONDS = 3.0
# Covers that read, the stop of a member and two heartbeats.
_CONFIRMATION_TIMEOUT_SECONDS = 10.0


class LearnerHandshake:
    def __init__(
        self, recorder: DiskStateRecorder, heartbeats: FailureDetector, members: EtcdMembers
    ) -> None:
        self._recorder = recorder
        self._heartbeats = heartbeats
        self._members = members

    async def announce_learner(self, learner_id: int) -> set[str]:
        """Wait for every live aggregator, or a timeout. Return those that confirm `learner_id`."""
        self._recorder.learner_id = learner_id
        names = set(self._get_reports())
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_CONFIRMATION_TIMEOUT_SECONDS):
                while names := names - self._get_confirming_names(learner_id):
                    await sleep_coarsely(_POLL_INTERVAL_SECONDS)
        reports = self._get_reports().items()
        return {name for name, report in reports if report.confirmed_learner_id == learner_id}

    def end_announcement(self) -> None:
        self._recorder.learner_id = 0

    def confirm_stopped_member(self) -> bool:
        """Return whether another node announces a learner, so that no member may start here."""
        self._recorder.confirmed_learner_id = self._get_announced_id()
        return bool(self._recorder.confirmed_learner_id)

    async def wait_until_member_is_stale(self) -> None:
        """Confirm each learner that the running member knows, and return at one that it may not."""
        while True:
            if (learner_id := self._get_announced_id()) not in (
                0,
                self._recorder.confirmed_learner_id,
            ):
                try:
                    await self._members.verify_own_vote(_READ_TIMEOUT_SECONDS)
                except ProblemError:
                    return
                self._recorder.confirmed_learner_id = learner_id
            await sleep_coarsely(_POLL_INTERVAL_SECONDS)

    def _get_announced_id(self) -> int:
        return max((report.learner_id for report in self._get_reports().values()), default=0)

    def _get_confirming_names(self, learner_id: int) -> set[str]:
        reports = self._get_reports().items()
        return {name for name, item in reports if item.confirmed_learner_id == learner_id}

    def _get_reports(self) -> dict[str, DiskReport]:
        return self._heartbeats.get_disk_reports(since_time=0.0)
