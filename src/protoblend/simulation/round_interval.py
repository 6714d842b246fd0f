"""Chooses a round interval for a run that someone waits for."""

import math
from dataclasses import replace

from protoblend.config.cluster import Cluster
from protoblend.protocol.rounds import RoundSettings
from protoblend.runtime.cpus import get_cpu_count
from protoblend.simulation.load.options import SimulationOptions

# The CPU time of a site's requests in one round, with a wide margin for a slow machine.
_CPU_SECONDS_PER_SITE = 0.025
_BASE_INTERVAL_SECONDS = 6
# A storm's reconnections span a minute, or one round if that is shorter.
_MIN_STORM_INTERVAL_SECONDS = 60


def set_short_interval(options: SimulationOptions) -> SimulationOptions:
    """Return `options` with a short round interval in which every site can still upload."""
    # The nodes need the other half of the cores.
    core_count = min(options.choose_process_count(), max(get_cpu_count() // 2, 1))
    seconds = _BASE_INTERVAL_SECONDS + options.site_count * _CPU_SECONDS_PER_SITE / core_count
    if options.scenario == "storm":
        seconds = max(seconds, _MIN_STORM_INTERVAL_SECONDS)
    return replace(options, round_interval_seconds=math.ceil(seconds))


def shorten_default_interval(
    options: SimulationOptions, cluster: Cluster, settings: RoundSettings
) -> SimulationOptions:
    """Shorten the rounds of a local cluster, unless the cluster or `options` has a schedule."""
    has_schedule = (
        settings.round_interval_seconds != RoundSettings().round_interval_seconds
        or options.round_interval_seconds is not None
        or options.first_round is not None
        or options.site_range is not None
    )
    return options if has_schedule or not cluster.config.is_local else set_short_interval(options)
