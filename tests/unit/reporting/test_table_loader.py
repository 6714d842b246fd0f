"""A node's site table reads few uploads, and is the same after a restart."""

import errno
from unittest.mock import Mock

import msgspec
import numpy as np
import pytest

from protoblend.control.state import commands
from protoblend.control.state.initial_state import create_initial_state
from protoblend.protocol.site_health import HealthFilter
from protoblend.reporting import cache_file
from protoblend.reporting.absent_sites import AbsentSites
from protoblend.reporting.cache_file import CacheFile, encode_cache_file
from protoblend.reporting.reliability import describe_unreliable_site, rank_unreliable_sites
from protoblend.reporting.report.recorder import summarize_round
from protoblend.reporting.site_health import read_health_page
from protoblend.rounds.shards import get_shard_map
from tests.support.site_tables import MemoryCluster, create_site_upload
from tests.unit.control.state.test_machine import create_enrollment

BUSES = {f"bus-{index}": create_site_upload("bus", gain=index / 100) for index in range(30)}
HOTELS = {"hotel-0": create_site_upload("hotel")}


def start_cluster(**settings):
    cluster = MemoryCluster(**settings)
    cluster.enroll_sites([*BUSES, *HOTELS, "new"])
    return cluster, cluster.start_node()


def list_room_types(table, site_ids):
    return [table.get_cohort(row)[0] for row in table.find_rows(site_ids)]


async def test_only_changed_uploads_are_read_again():
    cluster, node = start_cluster()
    await cluster.record_round(node, BUSES | HOTELS)
    await cluster.record_round(node, HOTELS)
    cluster.enroll_sites(["a-site-with-a-longer-name"])
    table = await cluster.record_round(node, BUSES | {"bus-3": create_site_upload("tram")})
    assert node.read_count == len(BUSES | HOTELS) + 1
    site_ids = ["bus-2", "bus-3", "hotel-0", "new"]
    assert list_room_types(table, site_ids) == ["bus", "tram", "hotel", ""]
    assert table.find_rows(["bus", "zoo", "a-site-with-a-longer-name-2"]).tolist() == [-1] * 3


@pytest.mark.parametrize("retention_rounds", [2, 576])
async def test_a_silent_site_keeps_its_cohort_after_a_restart(retention_rounds):
    cluster, node = start_cluster(upload_retention_rounds=retention_rounds)
    for uploads in (BUSES, HOTELS, {}, {}):
        await cluster.record_round(node, uploads)
    table = await cluster.start_node().tables.load_table(4)
    assert list_room_types(table, ["bus-0", "hotel-0", "new"]) == ["bus", "hotel", ""]


@pytest.mark.parametrize("retention_rounds", [2, 576])
async def test_the_visits_rest_on_the_fleet_of_the_last_day(retention_rounds):
    cluster, node = start_cluster(
        upload_retention_rounds=retention_rounds, receipt_retention_rounds=retention_rounds
    )
    await cluster.record_round(node, BUSES | HOTELS)
    expected = cluster.state.outcomes.get_shortlists().visits
    assert len(expected) == 20
    for uploads in (HOTELS, {}, HOTELS, {}):
        await cluster.record_round(node, uploads, duration_seconds=5 * 3600)
        assert cluster.state.outcomes.get_shortlists().visits == expected
    await cluster.record_round(node, {}, duration_seconds=5 * 3600)
    assert [visit.site_id for visit in cluster.state.outcomes.get_shortlists().visits] == [*HOTELS]
    cluster.state.apply(commands.ChangeSites(action="exclude", site_ids=[*HOTELS]))
    await cluster.record_round(node, HOTELS)
    assert cluster.state.outcomes.get_shortlists().visits == []


async def test_a_site_that_is_deleted_and_enrolled_again_has_no_summary():
    cluster, node = start_cluster()
    await cluster.record_round(node, BUSES)
    cluster.state.apply(commands.DeleteSites(site_ids=["bus-0", "bus-1"]))
    cluster.enroll_sites(["bus-0"])
    table = await cluster.record_round(node, {})
    assert list_room_types(table, ["bus-0", "bus-2"]) == ["", "bus"]
    assert table.find_rows(["bus-1"]) == [-1]


async def test_an_updated_table_gives_the_summary_of_a_fresh_one():
    rng = np.random.default_rng(0)
    cluster, node = start_cluster()
    for number in range(1, 30):
        if number % 7 == 0:
            cluster.enroll_sites([f"added-{number}"])
        uploads = {
            site_id: create_site_upload(f"room-{rng.integers(number)}", error=rng.integers(4))
            for site_id in cluster.state.sites
            if rng.random() < 0.4
        }
        cluster.run_round(uploads, duration_seconds=8 * 3600)
        if number % 4:
            table = await node.tables.load_table(number)
            fresh_table = await cluster.start_node().tables.load_table(number)
            assert summarize_round(table, 0, 4).period == summarize_round(fresh_table, 0, 4).period
            assert set(table.profiles) == set(fresh_table.profiles)
            assert np.array_equal(table.is_recent, fresh_table.is_recent)


async def test_nodes_share_a_large_request_and_the_caller_covers_a_missing_one():
    cluster, uploads = MemoryCluster(), {f"site-{n}": BUSES[f"bus-{n % 30}"] for n in range(9000)}
    cluster.enroll_sites(uploads)
    other_node = cluster.start_node(get_shard_map(frozenset("abc")).select_shards("b"))
    node = cluster.start_node(other_nodes=[other_node])
    number = cluster.run_round(uploads)
    table = await node.tables.load_table(number)
    assert node.read_count + other_node.read_count == len(uploads)
    assert node.read_count / len(uploads) == pytest.approx(2 / 3, abs=0.05)
    gains = table.summaries["gain"][table.find_rows(uploads)]
    assert gains.tolist() == [n % 30 / 100 for n in range(9000)]


@pytest.mark.parametrize("restore_count", [1, 2])
async def test_absent_sites_keep_their_round_cohort_and_list_entries_after_a_restore(restore_count):
    cluster, node = start_cluster()
    state = cluster.state
    await cluster.record_round(node, BUSES)
    await cluster.record_round(node, HOTELS | {"bus-3": create_site_upload("tram", error=5)})
    expected = state.outcomes.get_shortlists()
    assert (len(expected.visits), expected.unreliable_site_count) == (20, 1)
    for _ in range(restore_count):
        create_initial_state(state.settings, state.membership, cluster.time, state)
        table = await cluster.record_round(cluster.start_node(), HOTELS)
    site_ids = ["bus-0", "bus-3", "new"]
    assert list_room_types(table, site_ids) == ["bus", "tram", ""]
    assert table.sites.latest_rounds[table.find_rows(site_ids)].tolist() == [1, 2, 0]
    assert state.outcomes.get_shortlists() == expected


class BlockingFile(CacheFile):
    def start_write(self, content):
        (write := super().start_write(content)).result()
        return write


def list_unreliable_sites(table):
    rows = rank_unreliable_sites(table)
    return [(table.get_site_id(row), describe_unreliable_site(table, row)) for row in rows]


async def test_a_restarted_node_names_every_unreliable_site_whose_upload_has_expired(tmp_path):
    cluster, reference = start_cluster(upload_retention_rounds=2)
    buses = {key: create_site_upload("bus", error=3 + i / 10) for i, key in enumerate(BUSES)}
    for uploads in (buses | HOTELS, {}, {}, {}, {"bus-3": BUSES["bus-3"]}, {}, {}, {}):
        node = cluster.start_node(file=BlockingFile(tmp_path / "file", AbsentSites))
        table = await cluster.record_round(node, uploads)
        expected = list_unreliable_sites(await reference.tables.load_table(table.round))
        assert list_unreliable_sites(table) == expected
        assert cluster.state.outcomes.get_shortlists().unreliable_site_count == len(expected) >= 29


async def test_a_saved_summary_does_not_describe_a_later_upload(tmp_path):
    cluster, other_node = start_cluster(upload_retention_rounds=2)
    node = cluster.start_node(file=BlockingFile(tmp_path / "file", AbsentSites))
    for uploads in (dict.fromkeys(BUSES, create_site_upload("bus", error=3)), {}):
        await cluster.record_round(node, uploads)
    cluster.state.apply(commands.DeleteSites(site_ids=["bus-0", "bus-1"]))
    cluster.enroll_sites(["bus-0"])
    for uploads in ({"bus-2": BUSES["bus-2"]}, {}, {}, {}):
        await cluster.record_round(other_node, uploads)
    node = cluster.start_node(file=BlockingFile(tmp_path / "file", AbsentSites))
    site_ids = dict(list_unreliable_sites(await node.tables.load_table(6))).keys()
    assert site_ids == BUSES.keys() - {"bus-0", "bus-1", "bus-2"}


async def test_another_node_names_every_unreliable_site_whose_upload_has_expired():
    cluster, node = start_cluster(upload_retention_rounds=2)
    for uploads in (dict.fromkeys(BUSES, create_site_upload("bus", error=3)), {}, {}, {}):
        table = await cluster.record_round(node, uploads)
    assert len(rank_unreliable_sites(table)) == len(BUSES)
    new_node = cluster.start_node(other_nodes=[cluster.start_node(), node])
    assert list_unreliable_sites(await new_node.tables.load_table(4)) == list_unreliable_sites(
        table
    )


async def test_a_node_without_any_copy_of_expired_uploads_names_the_worst_sites_and_counts_all():
    cluster, node = start_cluster(upload_retention_rounds=2)
    buses = {key: create_site_upload("bus", error=3 + i / 10) for i, key in enumerate(BUSES)}
    for uploads in (buses, {}, {}, {}):
        expected = list_unreliable_sites(await cluster.record_round(node, uploads))
    table = await cluster.record_round(cluster.start_node(), {})
    assert list_unreliable_sites(table) == expected[:20]
    assert cluster.state.outcomes.get_shortlists().unreliable_site_count == len(BUSES)


@pytest.mark.parametrize("retention_rounds", [2, 3, 7])
@pytest.mark.parametrize("first_round", [1, 2, 3])
async def test_every_unreliable_site_is_named_after_the_loss_of_the_recording_node(
    retention_rounds, first_round
):
    cluster, recording_node = start_cluster(upload_retention_rounds=retention_rounds)
    node, uploads = cluster.start_node(), dict.fromkeys(BUSES, create_site_upload("bus", error=3))
    for number in range(1, 20):
        await node.tables.summarize_expiring_uploads()
        table = await cluster.record_round(recording_node, uploads if number == first_round else {})
    assert len(rank_unreliable_sites(table)) == len(BUSES)
    assert list_unreliable_sites(await node.tables.load_table(19)) == list_unreliable_sites(table)


async def save_absent_sites(directory):
    """Return a cluster, a node and its file, which has every bus and `hotel-0`."""
    cluster, _ = start_cluster(upload_retention_rounds=2)
    file = BlockingFile(directory / "file", AbsentSites)
    node = cluster.start_node(file=file)
    uploads = dict.fromkeys(BUSES, create_site_upload("bus", error=3))
    for round_uploads in (HOTELS | uploads, {"new": create_site_upload("shop")}):
        await cluster.record_round(node, round_uploads)
    await node.tables.prune_file()
    assert len(file.read_content().site_ids) == len(BUSES | HOTELS)
    return cluster, node, file


@pytest.mark.parametrize("is_restarted", [False, True])
async def test_a_deleted_site_leaves_the_file_although_no_table_is_loaded(tmp_path, is_restarted):
    cluster, node, file = await save_absent_sites(tmp_path)
    cluster.state.apply(commands.DeleteSites(site_ids=["bus-0", "hotel-0", "new"]))
    await (cluster.start_node(file=file) if is_restarted else node).tables.prune_file()
    content, expected_ids = file.read_content(), BUSES.keys() - {"bus-0"}
    assert set(map(bytes.decode, content.site_ids)) == expected_ids
    assert [profile.room_type for profile in content.profiles] == ["bus"]
    for _ in range(2):
        cluster.run_round({})
    table = await cluster.start_node(file=file).tables.load_table(4)
    assert dict(list_unreliable_sites(table)).keys() == expected_ids


async def test_a_backup_has_the_summaries_that_the_newest_file_lacks(tmp_path):
    """`new_node` loads its table while no other node answers."""
    cluster, node, _ = await save_absent_sites(tmp_path)
    for uploads in ({}, {}, {"bus-1": create_site_upload("tram", error=1)}, {}):
        number = cluster.run_round(uploads)
    new_node = cluster.start_node(other_nodes=(other_nodes := []))
    assert await new_node.tables.export_absent_sites() == encode_cache_file(AbsentSites())
    await new_node.tables.load_table(number)
    assert (await new_node.tables.get_absent_sites()).site_ids == [b"bus-1"]
    other_nodes.append(node)
    (path := tmp_path / "restored").write_bytes(await new_node.tables.export_absent_sites())
    table = await cluster.start_node(file=CacheFile(path, AbsentSites)).tables.load_table(number)
    site_ids = ["bus-0", "bus-1", "bus-2"]
    assert table.summaries["error"][table.find_rows(site_ids)].tolist() == [3, 1, 3]
    assert list_room_types(table, [*site_ids, "hotel-0"]) == ["bus", "tram", "bus", "hotel"]


async def test_a_node_asks_again_for_summaries_if_a_live_node_did_not_answer(tmp_path):
    cluster, node, _ = await save_absent_sites(tmp_path)
    cluster.run_round({})
    new_node, errors = cluster.start_node(other_nodes=[node]), []
    for is_responsive in (False, False, True):
        node.is_responsive = is_responsive
        table = await new_node.tables.load_table(cluster.run_round({}))
        errors.extend(table.summaries["error"][table.find_rows(["bus-0"])])
    np.testing.assert_array_equal(errors, [np.nan, np.nan, 3])


async def test_the_file_is_emptied_after_retention_is_raised(tmp_path):
    cluster, node, file = await save_absent_sites(tmp_path)
    state = cluster.state
    state.settings = msgspec.structs.replace(state.settings, upload_retention_rounds=576)
    await cluster.record_round(node, {})
    assert file.read_content() == AbsentSites(round=3)


async def test_the_file_keeps_the_uploads_that_expired_before_retention_was_raised(tmp_path):
    cluster, node, file = await save_absent_sites(tmp_path)
    await cluster.record_round(node, {})
    state = cluster.state
    state.settings = msgspec.structs.replace(state.settings, upload_retention_rounds=576)
    for _ in range(2):
        expected = await cluster.record_round(node, {}, duration_seconds=13 * 3600)
        await node.tables.prune_file()
    assert file.read_content().site_ids == sorted(key.encode() for key in BUSES | HOTELS)
    table = await cluster.start_node(file=file).tables.load_table(expected.round)
    assert table.summaries["error"][table.find_rows(BUSES)].tolist() == [3] * len(BUSES)


async def test_a_site_leaves_the_file_although_another_has_its_identifier(tmp_path):
    cluster, node, file = await save_absent_sites(tmp_path)
    cluster.state.apply(commands.DeleteSites(site_ids=["bus-0"]))
    cluster.enroll_sites(["bus-0"])
    await node.tables.prune_file()
    assert b"bus-0" not in file.read_content().site_ids


@pytest.mark.parametrize("last_round", [1, 4, 9])
@pytest.mark.parametrize("has_file", [False, True])
async def test_restarts_lose_no_site_that_is_absent_for_longer_than_days_of_retention(
    tmp_path, last_round, has_file
):
    """The node is restarted in each round, and never records one."""
    cluster, reference = start_cluster(upload_retention_rounds=12)
    for number in range(1, 30):
        uploads = BUSES | HOTELS if number <= last_round else HOTELS
        expected = await cluster.record_round(reference, uploads, duration_seconds=8 * 3600)
        node = cluster.start_node(file=BlockingFile(tmp_path / "file", AbsentSites))
        await node.tables.summarize_expiring_uploads()
    node = node if has_file else cluster.start_node(other_nodes=[node])
    table = await node.tables.load_table(expected.round)
    assert table.summaries["gain"][table.find_rows(BUSES)].tolist() == [i / 100 for i in range(30)]
    assert table.scores.tobytes() == expected.scores.tobytes()


@pytest.mark.parametrize("event", ["close", "deletion", "restore"])
async def test_a_site_inherits_no_upload_of_a_deleted_one_with_its_identifier(event):
    """`event` is the first one after the deleted site's upload."""
    cluster, node = start_cluster()
    state = cluster.state
    await cluster.record_round(node, BUSES)
    if event == "deletion":
        cluster.commit_uploads(BUSES)
    elif event == "restore":
        create_initial_state(state.settings, state.membership, cluster.time, state)
    state.apply(commands.DeleteSites(site_ids=["bus-0"]))
    assert state.apply(create_enrollment("bus-0", state.get_next_generation("bus-0"))) is None
    tables = [await node.tables.load_table(1), await cluster.record_round(node, {})]
    for table in (*tables, await cluster.start_node().tables.load_table(tables[1].round)):
        assert list_room_types(table, ["bus-0", "bus-1"]) == ["", "bus"]
        (row,) = table.find_rows(["bus-0"])
        assert (table.sites.latest_rounds[row], table.is_participating[row]) == (0, False)


async def test_an_absent_site_has_the_upload_with_its_highest_sequence():
    cluster, node = start_cluster()
    cluster.commit_uploads({"new": create_site_upload("bus")}, sequence=2)
    cluster.run_round({"new": create_site_upload("delayed")})
    assert list_room_types(await cluster.record_round(node, {}), ["new"]) == ["bus"]


async def test_spellings_of_a_room_type_are_one_cohort_that_keeps_its_name():
    cluster, node = start_cluster()
    for names in (["hotel_room", "hotel_room", "Hotel Room"], ["hotel_room", *2 * ["hotel-room"]]):
        uploads = {f"bus-{index}": create_site_upload(name) for index, name in enumerate(names)}
        table = await cluster.record_round(node, uploads | HOTELS)
        assert list_room_types(table, [*uploads, *HOTELS]) == [*3 * ["hotel_room"], "hotel"]
        selector = HealthFilter(room_type="HOTEL ROOM")
        page = await read_health_page(cluster.state, table, selector, "", 10)
        assert [site.site_id for site in page.sites] == list(uploads)


async def test_a_deleted_site_leaves_the_file_once_a_full_disk_has_space(tmp_path, monkeypatch):
    cluster, node, file = await save_absent_sites(tmp_path)
    cluster.state.apply(commands.DeleteSites(site_ids=["bus-0"]))
    with monkeypatch.context() as patch:
        error = OSError(errno.ENOSPC, "full")
        patch.setattr(cache_file, "open_atomically", Mock(side_effect=error))
        await node.tables.prune_file()
    assert b"bus-0" in file.read_content().site_ids
    await node.tables.prune_file()
    assert b"bus-0" not in file.read_content().site_ids
