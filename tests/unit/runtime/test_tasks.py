import asyncio

from protoblend.runtime.tasks import run_periodically


async def test_a_disabled_step_runs_without_waiting_another_interval():
    has_run = asyncio.Event()

    async def run_step():
        has_run.set()

    task = asyncio.create_task(run_periodically(run_step, 3600, iter([False, True]).__next__))
    await asyncio.wait_for(has_run.wait(), 60)
    task.cancel()
