import asyncio
import functools

import pytest

from protoblend.runtime.tasks import run_periodically


async def test_a_disabled_step_runs_without_waiting_another_interval():
    has_run = asyncio.Event()

    async def run_step():
        has_run.set()

    task = asyncio.create_task(run_periodically(run_step, 3600, iter([False, True]).__next__))
    await asyncio.wait_for(has_run.wait(), 60)
    task.cancel()


class CallableStep:
    def __init__(self, step):
        self._step = step

    def __call__(self):
        return self._step()


@pytest.mark.parametrize("error", [OSError(30, "Read-only file system"), KeyError("bug")])
@pytest.mark.parametrize("wrap_step", [lambda step: step, functools.partial, CallableStep])
async def test_a_step_of_any_type_is_retried_after_any_error(caplog, wrap_step, error):
    errors, has_run = [error], asyncio.Event()

    async def run_step():
        if errors:
            raise errors.pop()
        has_run.set()

    task = asyncio.create_task(run_periodically(wrap_step(run_step), 0))
    await asyncio.wait([task, asyncio.create_task(has_run.wait())], return_when="FIRST_COMPLETED")
    assert not task.done()
    assert f"will be retried: {error}" in caplog.text
    task.cancel()
