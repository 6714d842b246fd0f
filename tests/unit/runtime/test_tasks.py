import asyncio
import functools
from unittest.mock import Mock

import pytest

from protoblend.runtime.tasks import log_loop_error, run_periodically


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


@pytest.mark.parametrize(
    ("error", "is_logged"),
    [
        (
            RuntimeError("unable to perform operation on <TCPTransport>; the handler is closed"),
            False,
        ),
        (RuntimeError("raised by data_received"), True),
    ],
)
def test_a_tls_write_to_a_closed_transport_is_not_logged(error, is_logged):
    log_loop_error(loop := Mock(), {"message": "Fatal error on SSL protocol", "exception": error})
    assert loop.default_exception_handler.called is is_logged
