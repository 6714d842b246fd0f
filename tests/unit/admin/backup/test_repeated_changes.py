"""A client repeats an admin request whose response was lost before a restore."""

import pytest

from protoblend.control.state import commands
from tests.support.promises import BrokenPromiseError, check_promise


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="restore_forgets_change_ids: they come from the backup, but the sites from the disks",
)
def test_a_change_that_a_restore_keeps_is_recognized_by_its_change_id(machine, prod):
    backup = prod.create_backup()
    fields = {
        "site_ids": ["a"],
        "action": "exclude",
        "base_revision": prod.state.change_revisions.current,
    }
    prod.apply_command(commands.ChangeSites, "sites exclude", "a", change_id="1", **fields)
    assert "1" in prod.state.change_revisions.change_ids
    prod.stop()
    restored = machine.restore_backup(backup, prod)
    assert restored.state.excluded_sites == {"a"}
    with check_promise():
        assert "1" in restored.state.change_revisions.change_ids
