import asyncio
import time
from unittest.mock import AsyncMock, Mock

from protoblend.simulation.load.clients import HeldBlend
from protoblend.simulation.load.options import SimulationOptions
from protoblend.simulation.load.schedule import RoundPlan, Schedule, UploadWindow
from protoblend.simulation.load.shared_state import BLEND_STEP, Control, ProcessProgress
from protoblend.simulation.load.simulated_site import SimulatedSite, SiteContext
from protoblend.simulation.load.traffic import SiteProfile
from tests.support.cluster import wait_until


async def test_site_that_misses_a_close_holds_no_blend_until_the_next_one(tmp_path):
    options = SimulationOptions(cluster_directory=tmp_path, round_count=2)
    schedule, blends = Schedule(time.monotonic), asyncio.Queue()
    schedule.publish_window(UploadWindow(1, 0.0, 0.0, 1.0))
    schedule.set_blend_round("other", 3)
    client = AsyncMock(wait_for_blend=lambda round_number: blends.get())
    client.send_upload.return_value, client.fetch_blend.return_value = 2, None
    context = SiteContext(options, Mock(), schedule, ProcessProgress())
    site = SimulatedSite("late", SiteProfile(False, False, 1, None), client, Mock(), context)

    task = asyncio.create_task(site.run(RoundPlan(options, Control(first_round=1))))
    await wait_until(lambda: schedule.get_slowest_step() == 2 + BLEND_STEP)
    assert schedule.get_oldest_blend_round() == 0
    blends.put_nowait(HeldBlend(2, Mock()))
    await task
    assert schedule.get_oldest_blend_round() == 2


async def test_site_that_misses_the_last_round_does_not_count_its_blend_again(tmp_path):
    options = SimulationOptions(cluster_directory=tmp_path, round_count=2)
    schedule, progress, client = Schedule(time.monotonic), ProcessProgress(), AsyncMock()
    schedule.publish_window(UploadWindow(1, 0.0, 0.0, 1.0))
    client.send_upload.side_effect = [1, 3]
    client.wait_for_blend.return_value = client.fetch_blend.return_value = HeldBlend(1, Mock())
    context = SiteContext(options, Mock(), schedule, progress)
    site = SimulatedSite("late", SiteProfile(False, False, 1, None), client, Mock(), context)

    task = asyncio.create_task(site.run(RoundPlan(options, Control(first_round=1))))
    await wait_until(lambda: schedule.get_slowest_step() == 2)
    schedule.publish_window(UploadWindow(2, 0.0, 0.0, 1.0))
    await task
    assert (progress.receipt_count, progress.blend_count, progress.late_receipt_count) == (2, 1, 1)
