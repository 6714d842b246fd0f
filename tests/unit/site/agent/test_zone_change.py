"""An added `--time-zone` converts the recorded rows only if a live sensor was in that zone."""

import time
from types import SimpleNamespace

import numpy as np
import pytest

from protoblend.site.agent import processor, zone_change
from protoblend.site.agent.zone_change import OffsetTracker
from protoblend.site.state.store import SiteStore
from tests.support.agent_rows import draw_features, format_rows

FEATURES = draw_features(np.zeros(11, int), 0)
TIMES = int(time.time()) - 900 + 60 * np.arange(len(FEATURES))


@pytest.mark.parametrize("clock_error_seconds", [0, 3600])
@pytest.mark.parametrize("first_offset_seconds", [0, 7200])
async def test_rows_of_another_zone_are_not_converted(
    call_agent, tmp_path, monkeypatch, first_offset_seconds, clock_error_seconds
):
    get_recorded_time, arrival_times, now = processor.RowProcessor._get_recorded_time, [*TIMES], 0

    def receive_live_row(self, row):
        nonlocal now
        self._reader.is_file, now = False, arrival_times.pop(0) + clock_error_seconds
        return get_recorded_time(self, row)

    monkeypatch.setattr(processor.RowProcessor, "_get_recorded_time", receive_live_row)
    for module in processor, zone_change:
        monkeypatch.setattr(module, "time", SimpleNamespace(time=lambda: now))
    times = (TIMES[:-1] + first_offset_seconds).astype("M8[s]")
    await call_agent(format_rows(FEATURES[:-1], time=times))
    last_row = format_rows(FEATURES[-1:], time=(TIMES[-1:] + 7200).astype("M8[s]"))
    await call_agent(last_row, "--time-zone", "+02:00")
    with SiteStore(tmp_path / "state") as store:
        expected = TIMES if first_offset_seconds else TIMES[-1:]
        assert store.row_history.read_times().tolist() == expected.tolist()


@pytest.mark.parametrize(("speed", "lead_seconds"), [(10, 0), (1, 450), (1, -7 * 86400)])
def test_recording_has_no_offset(speed, lead_seconds):
    tracker, seconds = OffsetTracker(), np.arange(3600)
    pairs = zip(1.8e9 + lead_seconds + speed * seconds, 1.8e9 + seconds, strict=True)
    assert not any(tracker.measure_offset(*pair) for pair in pairs)
