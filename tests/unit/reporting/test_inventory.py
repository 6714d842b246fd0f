"""The forecast of a deletion never denies data that the nodes retain."""

from protoblend.control.state import commands
from protoblend.protocol.admin import SiteDeletion
from protoblend.protocol.rounds import DeltaBase
from protoblend.reporting.inventory import forecast_expiry, get_last_round
from tests.unit.control.state.test_withdrawals import change_site, close_round, create_fleet


def forecast_deletion(state):
    return forecast_expiry(state, get_last_round(state, ["s"]))


def test_a_segment_to_which_other_sites_refer_retains_the_site_s_upload():
    state = create_fleet(upload_retention_rounds=2, receipt_retention_rounds=2)
    receipt = commands.NewReceipt("t", 1, 1, bytes(32), "x/4", 0)
    state.apply(commands.CommitReceipts(round=1, epoch=0, new=[receipt], unchanged=[]))
    close_round(state, "s")
    for number in (2, 3):
        unchanged = [commands.UnchangedReceipt("t", 1, 1, number - 1, 1)]
        state.apply(commands.CommitReceipts(round=number, epoch=0, new=[], unchanged=unchanged))
        close_round(state)
    assert (state.oldest_payload_round, state.oldest_upload_round) == (1, 2)
    forecast = forecast_deletion(state)
    for _ in range(2):
        assert forecast.uploads_expire_at >= state.open_round.record.closes_at
        close_round(state)
    assert forecast_deletion(state) == SiteDeletion()


def test_the_base_of_a_later_manifest_retains_the_site_s_receipts():
    state = create_fleet(upload_retention_rounds=2, receipt_retention_rounds=2)
    close_round(state, "s")
    close_round(state)
    state.apply(commands.SealRound(round=2, epoch=0, manifest_digest=b"m", base=DeltaBase(1, b"")))
    close_round(state)
    forecast = forecast_deletion(state)
    assert (forecast.uploads_expire_at, forecast.receipts_expire_at is None) == (None, False)


def test_a_site_that_was_deleted_and_enrolled_again_has_its_earlier_uploads():
    state = create_fleet()
    assert forecast_deletion(state) == SiteDeletion()
    close_round(state, "s")
    for action in ("delete", "rotate"):
        change_site(state, action)
    assert forecast_deletion(state).uploads_expire_at is not None
