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
    seconds = max(math.ceil(seconds), options.compute_blending_interval())
    return replace(options, round_interval_seconds=seconds)


def describe_skipped_blends(options: SimulationOptions, settings: RoundSettings) -> str | None:
    """Return a warning if the rounds are too short for the site models to apply their blends."""
    seconds = options.round_interval_seconds or settings.round_interval_seconds
    if seconds >= (min_seconds := options.compute_blending_interval()):
        return None
    return (
        f"Rounds of {seconds:g} s are too short for the sites to apply their blends before the run "
        f"ends, so `protoblend report` will show no gain. For that, pass --round-interval "
        f"{min_seconds} or more --processes."
    )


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
