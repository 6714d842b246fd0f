"""Which runs of `protoblend simulate` change a cluster's round interval."""

import pytest

from protoblend.admin.provisioning.bundles import create_cluster
from protoblend.protocol.rounds import RoundSettings
from protoblend.simulation.load.options import SimulationOptions
from protoblend.simulation.round_interval import shorten_default_interval


def choose_interval(directory, host=None, settings=None, **fields):
    options = SimulationOptions(cluster_directory=directory, **fields)
    cluster = create_cluster(directory, [host])
    options = shorten_default_interval(options, cluster, settings or RoundSettings())
    return options.round_interval_seconds


def test_default_local_cluster_gets_short_rounds_that_grow_with_the_fleet(tmp_path):
    small = choose_interval(tmp_path / "small", site_count=20, process_count=1)
    large = choose_interval(tmp_path / "large", site_count=4000, process_count=1)
    assert small < large < RoundSettings().round_interval_seconds
    assert choose_interval(tmp_path / "storm", site_count=20, scenario="storm") == 60


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        ({"host": "localhost"}, None),
        ({"settings": RoundSettings(round_interval_seconds=900)}, None),
        ({"site_range": range(10)}, None),
        ({"first_round": 5}, None),
        ({"round_interval_seconds": 600}, 600),
    ],
)
def test_chosen_schedule_and_deployed_cluster_are_left_unchanged(tmp_path, arguments, expected):
    assert choose_interval(tmp_path, **arguments) == expected
