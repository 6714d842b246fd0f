"""The scan of the rounds before a restore reads the newest ones, up to a number of receipts."""

from types import SimpleNamespace

import numpy as np
import pytest

from protoblend.reporting import restored_rounds
from protoblend.reporting.site_table import Enrollment

SITE_IDS = np.array([b"a", b"b", b"c"])


@pytest.mark.parametrize(
    ("max_count", "expected"), [(1, [0, 0, 3]), (2, [0, 2, 3]), (3, [1, 2, 3])]
)
async def test_repeated_scans_stop_at_the_same_round(monkeypatch, max_count, expected):
    """Each of the rounds 1 to 3 has one site, and the restored cluster is in round 100."""
    loaded_rounds = []

    async def load_index(round_number):
        loaded_rounds.append(round_number)
        return SimpleNamespace(site_ids=SITE_IDS[[round_number - 1]])

    monkeypatch.setattr(restored_rounds, "_MAX_RECEIPT_COUNT", max_count)
    closed_rounds = dict.fromkeys((1, 2, 3), SimpleNamespace(site_count=1))
    state = SimpleNamespace(round=100, oldest_upload_round=1, closed_rounds=closed_rounds)
    scanner = restored_rounds.RestoredRounds(SimpleNamespace(load_index=load_index))
    for _ in range(2):
        sites = Enrollment(SITE_IDS, None, None, None, latest_rounds=np.zeros(3, np.int64))
        assert (await scanner.add_latest_rounds(state, sites)).latest_rounds.tolist() == expected
    assert loaded_rounds == [3, 2, 1][:max_count]
