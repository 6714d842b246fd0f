"""A stalled write of node keys ends its request, and no second write overlaps it."""

import asyncio
import threading
from unittest.mock import AsyncMock, Mock

import pytest

from protoblend.control.state.commands import FEATURE_LEVEL
from protoblend.protocol.errors import UnavailableError
from protoblend.routes import admin_access


async def test_a_stalled_installation_times_out_and_finishes_later(monkeypatch):
    is_released, is_reloaded = threading.Event(), asyncio.Event()
    install_keys = Mock(side_effect=lambda *arguments: is_released.wait())
    replacements = {
        "_KEY_TIMEOUT_SECONDS": 0.05,
        "context": Mock(read_message=AsyncMock(return_value=Mock())),
        "x509": Mock(load_pem_x509_certificates=lambda content: [Mock(serial_number=1)]),
        "get_generations": lambda chain: Mock(is_rotating=False),
        "validate_keys": Mock(),
        "compute_key_id": Mock(),
        "install_keys": install_keys,
    }
    for name, value in replacements.items():
        monkeypatch.setattr(admin_access, name, value)
    reload_front_ends = AsyncMock(side_effect=is_reloaded.set)
    follower = AsyncMock(state=Mock(feature_level=FEATURE_LEVEL))
    routes = admin_access.AccessRoutes(Mock(), Mock(), reload_front_ends, follower, None, None)
    try:
        for _ in range(2):
            with pytest.raises(UnavailableError, match="did not install the keys"):
                await asyncio.wait_for(routes.set_node_keys(Mock(query={})), 30)
    finally:
        is_released.set()
    await asyncio.wait_for(is_reloaded.wait(), 30)
    assert install_keys.call_count == 1
