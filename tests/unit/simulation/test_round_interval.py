"""Which runs of `protoblend simulate` change a cluster's round interval."""

import pytest

from protoblend.admin.provisioning.bundles import create_cluster
from protoblend.protocol.rounds import RoundSettings
from protoblend.simulation.load.options import SimulationOptions
from protoblend.simulation.round_interval import describe_skipped_blends, shorten_default_interval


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


@pytest.mark.parametrize("site_count", [1, 200, 4000])
def test_default_rounds_are_long_enough_to_apply_blends(tmp_path, site_count):
    seconds = choose_interval(tmp_path, site_count=site_count, process_count=1)
    fields = {"cluster_directory": tmp_path, "site_count": site_count, "process_count": 1}
    options = SimulationOptions(**fields, round_interval_seconds=seconds)
    assert describe_skipped_blends(options, RoundSettings()) is None


def test_rounds_that_are_too_short_to_apply_blends_get_a_warning(tmp_path):
    fields = {"cluster_directory": tmp_path, "site_count": 200, "process_count": 1}
    settings = RoundSettings(round_interval_seconds=5)
    assert "--round-interval 24" in describe_skipped_blends(SimulationOptions(**fields), settings)
    assert describe_skipped_blends(SimulationOptions(**fields, uploads="full"), settings) is None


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
