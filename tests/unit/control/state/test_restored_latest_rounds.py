"""Rounds from before a restore are listed, but select no blend."""

from protoblend.control.state.latest_rounds import LatestRounds
from protoblend.control.state.sites import SiteRecord, SiteTable


def test_a_restored_round_lasts_until_the_next_upload_or_a_deletion():
    sites = SiteTable()
    sites.update(dict.fromkeys("abc", SiteRecord(1)))
    table = LatestRounds(sites.names)
    for site_id in "abcd":
        table.write_site(site_id, 7)
    table = table.create_restored_table(sites)
    assert [table.get(site_id, -1) for site_id in "abcd"] == [-1] * 4
    for site_id in "bc":
        table.write_site(site_id, 100)
    table.remove_sites(["c"])
    assert list(map(table.get, "abcd")) == [0, 100, 0, 0]
    assert list(map(table.get_including_restored, "abcd")) == [7, 100, 0, 0]
    sites["d"] = SiteRecord(1)
    table = table.create_restored_table(sites)
    assert list(map(table.get, "abcd")) == [0] * 4
    assert list(map(table.get_including_restored, "abcd")) == [7, 100, 0, 0]
