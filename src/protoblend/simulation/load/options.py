"""What a simulation is asked to do."""

import contextlib
import math
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

from protoblend.admin.errors import AdminError
from protoblend.runtime.cpus import get_cpu_count

ScenarioName = Literal["steady", "burst", "storm"]
# `model`: the real site model on a built-in fleet. Otherwise synthetic prototypes.
UploadKind = Literal["model", "typical", "full", "mixed", "fleet"]

# A site model that has a new blend is fitted and scored for its next upload. That takes about half
# of this time, and its requests need the rest of the round.
_ROUND_SECONDS_PER_MODEL = 0.12


@dataclass(frozen=True)
class NodeFault:
    """Kills or pauses a node on this machine. A paused node is resumed when the run ends."""

    action: Literal["kill", "pause"] = "kill"
    moment: Literal["mid-round", "close"] = "mid-round"
    # None selects the etcd leader, whose loss is the most disruptive.
    node_name: str | None = None


@dataclass(frozen=True, kw_only=True)
class SimulationOptions:
    """Raises `AdminError` if a value is out of range."""

    cluster_directory: Path
    site_count: int = 200
    # None: one process for every 50 site models or 250 other sites, up to half of the cores.
    process_count: int | None = None
    scenario: ScenarioName = "steady"
    # The number of measured rounds.
    round_count: int = 3
    # Checked but not measured: the sites open their connections in them. A storm needs none.
    warmup_round_count: int = 0
    uploads: UploadKind = "model"
    # Otherwise a few sites with synthetic uploads upload many times in a round.
    is_traffic_even: bool = False
    # The share of sites that speak plain HTTP; in a storm, the share of the buses.
    plain_fraction: float = 0.0
    # The share of plain clients that use JSON instead of MessagePack.
    json_fraction: float = 0.5
    # A plain client's timeout for the first attempt of a request. It doubles after each timeout.
    plain_timeout_seconds: float = 3.0
    # Whether plain clients back off under overload, as docs/api.md requires.
    plain_backs_off: bool = True
    # If set, plain clients retry every failure after this delay, and their timeout never grows.
    plain_retry_delay_seconds: float | None = None
    seed: int = 0
    # The site indices that this driver runs, if several drivers share the fleet.
    site_range: range | None = None
    # None: the first of sim, sim2, sim3... that no enrolled site has.
    site_prefix: str | None = None
    # None: the open round if most of it remains, and else the next one.
    first_round: int | None = None
    # If set, the cluster's interval is changed and its open round is closed once the sites are
    # ready. The previous interval is restored at the end.
    round_interval_seconds: float | None = None
    # Runs the first round with the `fedapa` strategy, to compare counting errors.
    compare_fedapa: bool = False
    # Injected in the middle one of the measured rounds, or in a storm's first.
    fault: NodeFault | None = None
    offline_round_count: int = 48
    # None: a temporary directory, which is kept only if the check fails.
    history_directory: Path | None = None
    # The run gives up this long after a close is due or an outage has ended.
    stall_timeout_seconds: float = 180.0

    def __post_init__(self) -> None:
        indices = self.site_indices
        min_round_count = 2 if self.scenario == "storm" or self.compare_fedapa else 1
        requirements = [
            (self.site_count >= 1, f"the site count is {self.site_count}; expected at least 1"),
            (
                0 <= indices.start < indices.stop <= self.site_count,
                f"the site range is {indices.start}:{indices.stop}; expected a non-empty part of "
                f"0:{self.site_count}",
            ),
            (
                self.process_count is None or 1 <= self.process_count <= len(indices),
                f"the process count is {self.process_count}; expected 1 to {len(indices)}",
            ),
            (
                self.round_count >= min_round_count,
                f"the round count is {self.round_count}; expected at least {min_round_count}",
            ),
            (
                0 <= self.plain_fraction <= 1,
                f"the plain fraction is {self.plain_fraction}; expected 0 to 1",
            ),
            (
                self.warmup_round_count >= 0,
                f"the warm-up round count is {self.warmup_round_count}; expected at least 0",
            ),
            (
                self.first_round is None or self.round_interval_seconds is None,
                "setting the round interval opens the first round, so the first round cannot be "
                "given too",
            ),
            (self.seed >= 0, f"the seed is {self.seed}; expected at least 0"),
            (
                self.offline_round_count >= 0,
                f"the offline round count is {self.offline_round_count}; expected at least 0",
            ),
            (
                self.site_range is None or self.round_interval_seconds is None,
                "drivers that share a fleet cannot each set the round interval; set it on the "
                "cluster first",
            ),
        ]
        for is_met, message in requirements:
            if not is_met:
                raise AdminError(message)

    @property
    def site_indices(self) -> range:
        return range(self.site_count) if self.site_range is None else self.site_range

    @property
    def early_close_round_count(self) -> int:
        """The rounds before a storm: one in which every bus uploads, and those that it misses."""
        return 1 + self.offline_round_count if self.scenario == "storm" else 0

    @property
    def unmeasured_round_count(self) -> int:
        return self.early_close_round_count or self.warmup_round_count

    def choose_process_count(self) -> int:
        core_count = get_cpu_count()
        count = math.ceil(len(self.site_indices) / (50 if self.uploads == "model" else 250))
        return self.process_count or min(count, max(core_count // 2, 1))

    def compute_blending_interval(self) -> int:
        """Return the shortest round, in seconds, in which the sites apply their blends."""
        site_count = math.ceil(len(self.site_indices) / self.choose_process_count())
        return math.ceil(site_count * _ROUND_SECONDS_PER_MODEL) if self.uploads == "model" else 0


def parse_site_range(text: str) -> range:
    """Parse `START:STOP`, which excludes STOP."""
    try:
        start, stop = map(int, text.split(":"))
    except ValueError:
        raise AdminError(f"the site range is {text!r}; expected START:STOP, as in 0:500") from None
    return range(start, stop)


def parse_outage(text: str) -> tuple[float, float]:
    """Parse `START:END` in Unix seconds."""
    with contextlib.suppress(ValueError):
        start, end = map(float, text.split(":"))
        if 0 <= start <= end < math.inf:
            return start, end
    raise AdminError(f"the outage is {text!r}; expected START:END in Unix seconds, START first")
