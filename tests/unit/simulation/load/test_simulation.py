"""The driver and the checker together, against a reference server with and without defects."""

import asyncio
import dataclasses

import msgspec
import pytest

from protoblend.admin.errors import AdminError
from protoblend.admin.provisioning.launcher import LocalCluster
from protoblend.protocol.rounds import RoundSettings
from protoblend.simulation.history.checker import check_histories
from protoblend.simulation.history.files import History
from protoblend.simulation.history.violations import Rule
from protoblend.simulation.load.options import NodeFault, SimulationOptions
from protoblend.simulation.load.simulation import Simulation
from tests.support import reference_cluster
from tests.support.cluster import wait_until
from tests.support.reference_cluster import ReferenceCluster

SITE_COUNT = 24


@pytest.fixture
def cluster(tmp_path):
    return LocalCluster.create(tmp_path / "cluster").cluster


def create_simulation(cluster, report_progress=print, **overrides):
    defaults = {
        "cluster_directory": cluster.directory,
        "history_directory": cluster.directory / "history",
        "site_count": SITE_COUNT,
        "round_count": 2,
        "round_interval_seconds": 2,
        "uploads": "typical",
        "plain_fraction": 0.5,
    }
    return Simulation(SimulationOptions(**defaults | overrides), report_progress)


async def test_storm_passes_on_a_correct_server(cluster):
    simulation = create_simulation(
        cluster, scenario="storm", offline_round_count=3, process_count=2
    )
    async with ReferenceCluster(cluster) as server:
        report = await simulation.run()

    assert report.violations == []
    assert report.refusal_counts["round_closed"] > 0
    assert 0 < report.reconnect_to_blend.count == report.reconnect_to_receipt.count < SITE_COUNT
    assert server.settings.round_interval_seconds == 600


@pytest.mark.parametrize(
    ("defect", "expected_rule"),
    [
        (reference_cluster.UNREPLICATED_ACKNOWLEDGEMENT, Rule.LOST_UPLOAD),
        (reference_cluster.EMPTY_DISK_VOTE, Rule.LOST_UPLOAD),
        (reference_cluster.PARTIAL_BLEND, Rule.WRONG_BLEND),
        (reference_cluster.STALE_READ, Rule.STALE_BLEND),
    ],
)
async def test_defective_server_fails(cluster, defect, expected_rule):
    simulation = create_simulation(cluster, plain_fraction=0.8, stall_timeout_seconds=3)
    async with ReferenceCluster(cluster, defect):
        report = await simulation.run()

    assert not report.passed
    assert expected_rule in report.violation_counts


async def test_sites_carry_on_through_an_outage(cluster):
    simulation = create_simulation(cluster, round_count=1000, scenario="burst")
    async with ReferenceCluster(cluster) as server:
        task = asyncio.create_task(simulation.run())
        await simulation.wait_for_round(0, seconds_before_close=0.3)
        with simulation.declare_outage():
            server.is_available = False
            await asyncio.sleep(1)
            server.is_available = True
        simulation.finish_after(1)
        report = await task

    assert 2 <= len(report.rounds) < 10
    assert report.violations == []
    assert report.refusal_counts["unavailable"] > 0


async def test_handshake_that_a_node_ends_prints_no_traceback(cluster, capfd):
    """A node that is killed closes its connections, also those that are in a TLS handshake."""
    handshakes = []

    async def close_in_handshake(reader, writer):
        handshakes.append(await reader.read(65536))
        writer.close()

    simulation = create_simulation(cluster, round_count=1)
    failed_node = cluster.nodes[-1]
    other_nodes = msgspec.structs.replace(cluster.config, nodes=cluster.nodes[:-1])
    async with (
        ReferenceCluster(dataclasses.replace(cluster, config=other_nodes)),
        await asyncio.start_server(close_in_handshake, failed_node.host, failed_node.port),
    ):
        report = await simulation.run()

    assert handshakes
    assert report.violations == []
    assert "Traceback" not in capfd.readouterr().err


async def test_manifests_after_the_last_round_are_saved(cluster):
    """A site whose last upload was late may have received the blend of such a round."""

    def close_extra_round(message):
        if message == "Looking up every receipt":
            server.open_next_round()

    async with ReferenceCluster(cluster) as server:
        await create_simulation(cluster, close_extra_round, round_count=1).run()

    history = History(cluster.directory / "history")
    assert history.read_header().last_round + 1 in dict(history.list_manifest_paths())


async def test_histories_of_two_drivers_are_checked_together(cluster, tmp_path):
    directories = [tmp_path / "first", tmp_path / "second"]
    messages = []
    simulations = [
        create_simulation(
            cluster,
            messages.append,
            site_range=site_range,
            round_interval_seconds=None,
            first_round=2,
        )
        for site_range in (range(10), range(10, SITE_COUNT))
    ]
    async with ReferenceCluster(cluster) as server:
        tasks = [
            asyncio.create_task(simulation.record_history(directory))
            for simulation, directory in zip(simulations, directories, strict=True)
        ]
        await wait_until(lambda: sum("take part" in message for message in messages) == 2)
        server.settings = RoundSettings(round_interval_seconds=2)
        server.open_next_round()
        await asyncio.gather(*tasks)

    together = check_histories(directories)
    assert together.violations == []
    assert together.site_count == SITE_COUNT
    assert set(check_histories(directories[:1]).violation_counts) == {Rule.INCONCLUSIVE}


async def test_model_sites_report_the_error_of_each_strategy(cluster):
    simulation = create_simulation(
        cluster, uploads="model", compare_fedapa=True, round_interval_seconds=3, site_count=12
    )
    async with ReferenceCluster(cluster):
        report = await simulation.run()

    assert report.violations == []
    assert [row.strategy for row in report.rounds] == ["fedapa", "peer"]
    overall = report.counting_errors[-1]
    assert overall.room_type == "all"
    assert len({overall.without_sharing, overall.with_fedapa, overall.with_sharing}) == 3


async def test_fault_is_refused_for_a_node_that_does_not_run_here(cluster):
    with pytest.raises(AdminError, match="node1 is not running on this machine"):
        await create_simulation(cluster, fault=NodeFault()).run()


@pytest.mark.parametrize(
    ("overrides", "message"),
    [
        ({"site_range": range(20, 30)}, "site range is 20:30"),
        ({"process_count": 25}, "process count is 25"),
        ({"scenario": "storm", "round_count": 1}, "round count is 1"),
        ({"plain_fraction": 1.5}, "plain fraction is 1.5"),
        ({"site_count": 10**9, "process_count": 1}, "limit on open files"),
    ],
)
def test_invalid_option_is_named(cluster, overrides, message):
    with pytest.raises(AdminError, match=message):
        create_simulation(cluster, **overrides)
