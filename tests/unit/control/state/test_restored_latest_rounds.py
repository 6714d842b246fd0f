"""Rounds from before a restore are listed, but select no blend."""

from protoblend.control.state.latest_rounds import LatestRounds


def test_a_restored_round_lasts_until_the_next_upload_or_a_deletion():
    table = LatestRounds()
    table.add_round(7, ["a", "b", "c", "d"])
    table = table.create_restored_table({"a", "b", "c"})
    assert [table.get(site_id, -1) for site_id in "abcd"] == [-1] * 4
    table.add_round(100, ["b", "c"])
    table.remove_sites(["c"])
    assert list(map(table.get, "abcd")) == [0, 100, 0, 0]
    assert list(map(table.get_including_restored, "abcd")) == [7, 100, 0, 0]
    table = table.create_restored_table(set("abcd"))
    assert list(map(table.get, "abcd")) == [0] * 4
    assert list(map(table.get_including_restored, "abcd")) == [7, 100, 0, 0]
