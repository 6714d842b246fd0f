"""How often and when each simulated site uploads, and when a bus is offline."""

import random
from dataclasses import dataclass

from protoblend.simulation.load.options import ScenarioName, SimulationOptions
from protoblend.simulation.load.schedule import UploadWindow

# 1,500 of 4,000 sites.
_BUS_FRACTION = 0.375
_STORM_SECONDS = 60.0
_MAX_UPLOADS_PER_ROUND = 32
_BURST_FRACTION = 0.9


@dataclass(frozen=True)
class SiteProfile:
    is_plain: bool
    is_json: bool
    uploads_per_round: int
    # For a bus in a storm: the index of the last round in which it uploads before it goes offline.
    last_online_round_index: int | None


def create_profile(options: SimulationOptions, site_index: int) -> SiteProfile:
    """Return the site's behavior, which is the same whichever process or machine runs it."""
    generator = random.Random(f"{options.seed}:{site_index}")
    plain_draw, json_draw, bus_draw, departure_draw = (generator.random() for _ in range(4))
    # Pareto: 78% of sites upload once a round, and 1% upload 8 times or more.
    upload_count = min(int(generator.paretovariate(2.2)), _MAX_UPLOADS_PER_ROUND)
    last_online_round_index = None
    is_storm, is_bus = options.scenario == "storm", bus_draw < _BUS_FRACTION
    if is_storm and is_bus:
        # Most buses miss every offline round. The rest leave later, so that the blends that they
        # come back for are spread over many old rounds.
        last_online_round_index = (
            0 if departure_draw < 0.75 else generator.randint(0, options.offline_round_count)
        )
    return SiteProfile(
        is_plain=plain_draw < options.plain_fraction and (is_bus or not is_storm),
        is_json=json_draw < options.json_fraction,
        # A site model's upload changes only with its samples, which arrive once a round.
        uploads_per_round=1
        if options.uploads == "model" or options.is_traffic_even
        else upload_count,
        last_online_round_index=last_online_round_index,
    )


def draw_upload_times(
    scenario: ScenarioName, window: UploadWindow, count: int, generator: random.Random
) -> list[float]:
    """Return ascending times, which stop shortly before the close."""
    start = window.starts_at
    end = max(window.closes_at - min(0.05 * window.duration_seconds, 0.5), start)
    if scenario == "burst" and generator.random() < _BURST_FRACTION:
        start = max(start, end - min(0.2 * window.duration_seconds, 30.0))
    return sorted(generator.uniform(start, end) for _ in range(count))


def draw_reconnect_time(window: UploadWindow, generator: random.Random) -> float:
    """Return a time within 60 s (or one round, if shorter), most likely at the round's close."""
    half_seconds = min(_STORM_SECONDS, window.duration_seconds) / 2
    return window.closes_at + generator.triangular(-half_seconds, half_seconds)
