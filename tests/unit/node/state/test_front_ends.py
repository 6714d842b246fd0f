"""When the state process replaces a front end that does not answer."""

import asyncio
import subprocess
from pathlib import Path
from unittest.mock import Mock

import pytest

from protoblend.node.state.front_ends import FrontEnd
from protoblend.serving.ipc import messages
from protoblend.serving.ipc.supervisor import ChildProcess
from tests.support.cluster import wait_until


@pytest.mark.parametrize(
    ("command", "state", "expected_seconds"),
    [(["sleep", "60"], "S", 4), (["sh", "-c", "while :; do :; done"], "R", 60)],
)
async def test_a_busy_front_end_gets_longer_than_a_blocked_one(command, state, expected_seconds):
    with subprocess.Popen(command) as process:
        try:
            status_path = Path(f"/proc/{process.pid}/status")
            # A process also sleeps while it loads.
            await asyncio.sleep(0.5)
            await wait_until(lambda: f"State:\t{state}" in status_path.read_text())
            child, ping_count = ChildProcess("child", process.pid, kill := Mock()), 0
            child.record_answer()
            while not kill.called:
                child.count_ping()
                ping_count += 1
        finally:
            process.kill()
    assert (ping_count - 1) * messages.STATUS_INTERVAL_SECONDS == expected_seconds


async def test_a_front_end_whose_reports_are_queued_behind_other_messages_is_kept():
    front_end = FrontEnd(ChildProcess("front end", 0, kill := Mock()), None, None, 1)
    front_end.report, front_end.channel = messages.FrontEndReport(0, {}), Mock()
    for call_id in range(100):
        front_end.send_status(None)
        front_end._handle_message(messages.Cancellation(call_id))
    kill.assert_not_called()
