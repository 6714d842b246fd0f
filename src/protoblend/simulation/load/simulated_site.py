"""One simulated site's life: upload, wait for the blend and, as a bus, go offline and return."""

import contextlib
import math
import random
from collections import deque
from collections.abc import Awaitable, Iterator
from dataclasses import dataclass

from protoblend.protocol.uploads import Upload
from protoblend.simulation.history.recorder import Recorder
from protoblend.simulation.history.records import OperationKind
from protoblend.simulation.load import traffic
from protoblend.simulation.load.clients import Client, HeldBlend
from protoblend.simulation.load.options import SimulationOptions
from protoblend.simulation.load.schedule import RoundPlan, Schedule, UploadWindow
from protoblend.simulation.load.shared_state import BLEND_STEP, FINISHED_STEP, ProcessProgress
from protoblend.simulation.load.workloads import Workload
from protoblend.site.errors import BlendExpiredError


@dataclass(frozen=True)
class SiteContext:
    """What the sites of one process share."""

    options: SimulationOptions
    recorder: Recorder
    schedule: Schedule
    progress: ProcessProgress


class SimulatedSite:
    def __init__(
        self,
        site_id: str,
        profile: traffic.SiteProfile,
        client: Client,
        workload: Workload,
        context: SiteContext,
    ) -> None:
        self.site_id = site_id
        self.client = client
        self.workload = workload
        self._profile = profile
        self._context = context
        self._schedule = context.schedule
        self._recorder = context.recorder
        self._random = random.Random(f"{context.options.seed}:{site_id}")
        self._first_round = self._blend_round = 0
        self._prepared_uploads: deque[Upload] = deque()

    def prepare_uploads(self, is_scheduled: bool) -> None:
        """Build a round's uploads ahead of time, so that building them delays no request."""
        while len(self._prepared_uploads) < self._get_upload_count(is_scheduled):
            self._prepared_uploads.append(self.workload.build_upload())

    async def run(self, plan: RoundPlan) -> None:
        departure_index = self._profile.last_online_round_index
        round_number = self._first_round = plan.first_round
        self._schedule.set_blend_round(self.site_id, 0)
        while round_number <= plan.last_round:
            self._schedule.set_step(self.site_id, round_number)
            window = await self._schedule.wait_for_window(round_number)
            if window.round > plan.last_round:
                break
            round_number = await self._send_round_uploads(window, plan)
            if departure_index is not None and round_number >= plan.first_round + departure_index:
                departure_index = None
                round_number = await self._go_offline_and_reconnect(plan)
            if round_number <= plan.last_round:
                self._schedule.set_step(self.site_id, round_number + BLEND_STEP)
                await self._receive_blend("blend", self.client.wait_for_blend(round_number))
                await self.client.repeat_read()
            else:
                self._context.progress.late_receipt_count += 1
            round_number += 1
        self._schedule.set_step(self.site_id, FINISHED_STEP)

    async def _send_round_uploads(self, window: UploadWindow, plan: RoundPlan) -> int:
        """Return the round of the last receipt."""
        is_scheduled = window.round >= plan.first_scheduled_round
        times = [window.starts_at]
        if is_scheduled:
            times = traffic.draw_upload_times(
                self._context.options.scenario, window, self._get_upload_count(True), self._random
            )
        for time in times:
            await self._schedule.sleep_until(time)
            upload = self._take_upload()
            round_number = await self._send_upload("upload", upload, self._recorder.get_time())
            if round_number > window.round:
                # An earlier upload or attempt may be in the round that has just closed.
                await self._receive_blend("blend", self.client.fetch_blend())
                break
        return round_number

    async def _go_offline_and_reconnect(self, plan: RoundPlan) -> int:
        """Return the round of the receipt for the upload that follows the reconnection."""
        with self._record_offline_period():
            await self.client.disconnect()
            # An offline site holds up no round, but it has not finished.
            self._schedule.set_step(self.site_id, plan.last_round + 1)
            window = await self._schedule.wait_for_window(plan.first_measured_round)
            await self._schedule.sleep_until(traffic.draw_reconnect_time(window, self._random))
            upload = self._take_upload()
        reconnected_at = self._recorder.get_time()
        await self._receive_blend("reconnect_blend", self.client.fetch_blend())
        await self.client.replay_backlog(upload)
        return await self._send_upload("reconnect_upload", upload, reconnected_at)

    async def _send_upload(self, kind: OperationKind, upload: Upload, started_at: float) -> int:
        round_number = 0
        try:
            round_number = await self.client.send_upload(upload)
        finally:
            self._recorder.add_operation(kind, self.site_id, started_at, round_number)
        self._context.progress.receipt_count += 1
        return round_number

    async def _receive_blend(self, kind: OperationKind, call: Awaitable[HeldBlend | None]) -> None:
        started_at = self._recorder.get_time()
        blend = None
        # The checker decides from the recorded answer whether the expiry was legitimate.
        with contextlib.suppress(BlendExpiredError):
            blend = await call
        self._recorder.add_operation(kind, self.site_id, started_at, blend.round if blend else 0)
        if blend:
            self._schedule.set_blend_round(self.site_id, blend.round)
            self.workload.accept_blend(blend, blend.round == self._first_round)
            self._context.progress.blend_count += blend.round != self._blend_round
            self._blend_round = blend.round

    @contextlib.contextmanager
    def _record_offline_period(self) -> Iterator[None]:
        started_at = self._recorder.get_time()
        self._schedule.set_blend_round(self.site_id, math.inf)
        try:
            yield
        finally:
            self._schedule.set_blend_round(self.site_id, 0)
            self._recorder.add_operation("offline", self.site_id, started_at)

    def _get_upload_count(self, is_scheduled: bool) -> int:
        return self._profile.uploads_per_round if is_scheduled else 1

    def _take_upload(self) -> Upload:
        self.prepare_uploads(is_scheduled=False)
        return self._prepared_uploads.popleft()
