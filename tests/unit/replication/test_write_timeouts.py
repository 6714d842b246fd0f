import asyncio

import pytest

from protoblend.replication.write_timeouts import WRITE_TIMEOUT_SECONDS, WriteTimeouts


@pytest.mark.parametrize(("is_progressing", "expected_factor"), [(False, 1), (True, 3)])
async def test_only_finished_writes_extend_a_timeout_and_only_to_its_limit(
    monkeypatch, is_progressing, expected_factor
):
    async def write_forever():
        async with timeouts.limit_write():
            await asyncio.Future()

    timeouts, step_count = WriteTimeouts(), 0
    monkeypatch.setattr(asyncio.get_running_loop(), "time", lambda: step_count)
    task = asyncio.create_task(write_forever())
    while True:
        for _ in range(5):
            await asyncio.sleep(0)
        if task.done():
            break
        if is_progressing:
            async with timeouts.limit_write():
                pass
        step_count += 1.001
    assert isinstance(task.exception(), TimeoutError)
    assert int(step_count) == expected_factor * WRITE_TIMEOUT_SECONDS
