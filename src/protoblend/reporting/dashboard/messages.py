"""What the dashboard's routes return."""

from typing import Literal

import msgspec

from protoblend.protocol.admin import NodeStatus, RoundSummary
from protoblend.protocol.health import Health

SiteCategory = Literal[
    "suspect", "device", "unreliable", "silent", "isolated", "fallback", "shadow", "excluded"
]

DEFAULT_PAGE_SIZE = 25
MAX_PAGE_SIZE = 1000


class RoundLatency(msgspec.Struct):
    """Close-to-blend latency of the sites that were waiting, rounded up by at most 2%."""

    round: int
    site_count: int
    p50_seconds: float
    p99_seconds: float
    max_seconds: float
    # Nodes that do not answer, or have started since the close. Their sites may be missing.
    missing_nodes: list[str] = []


class NodeLoad(msgspec.Struct):
    upload_count: int
    computed_round: int
    free_disk_bytes: int
    # The node's counts start then, if that is within the hour. None from release 0.3.0 or earlier.
    uptime_seconds: float | None = None


class Overview(msgspec.Struct, kw_only=True):
    """The cluster now. Counts cover the last hour on the nodes in `loads`."""

    status: NodeStatus
    health: Health
    # Where a browser reaches each node without a load balancer.
    node_urls: dict[str, str]
    # The newest round in the report, or 0.
    summarized_round: int
    # Rises with each change by an operator.
    registry_revision: int
    # None until the answering node has read the commit log.
    seconds_until_close: float | None
    duration_seconds: float | None
    # The most recent rounds, ascending, with the open one last.
    rounds: list[RoundSummary]
    latencies: list[RoundLatency]
    uploads: dict[str, int]
    refusals: dict[str, int]
    loads: dict[str, NodeLoad]


class Cohort(msgspec.Struct):
    """The sites with one pair of tags. A missing tag is the empty string."""

    room_type: str
    hardware: str
    site_count: int
    sampled_site_count: int
    # The share of the sampled sites' blend weight that comes from each cohort of the heat map.
    # The rest comes from smaller cohorts, or from peers whose weight is too low to be listed.
    shares: list[float]
    # The round of the sample: an earlier one if the cohort is mostly absent from the newest.
    round: int


class HeatMap(msgspec.Struct):
    """Blend weights between the largest cohorts of the last day."""

    cohorts: list[Cohort]
    omitted_cohort_count: int
    # The sites that took part in the last day.
    site_count: int
    # For a viewer, each cohort's `shares` are of its weight from `cohorts` alone, and add up to 1.
    is_rescaled: bool = False


class FleetSummary(msgspec.Struct, kw_only=True):
    """The fleet in one closed round."""

    round: int
    site_count: int
    # Below `site_count` until every node has reported: `suspect` and `isolated` are incomplete.
    examined_site_count: int
    category_counts: dict[SiteCategory, int]
    heat_map: HeatMap


class FleetStatus(msgspec.Struct):
    """`summary` is the newest finished one, which may be of an earlier round."""

    newest_closed_round: int | None
    summary: FleetSummary | None


class SiteRow(msgspec.Struct, gc=False):
    site_id: str
    room_type: str
    hardware: str
    # Why the site is in the category.
    detail: str


class SitePage(msgspec.Struct):
    """`round` is None until a fleet summary is finished."""

    round: int | None
    total_count: int
    sites: list[SiteRow]
    # Empty until the node has built its first view.
    category_counts: dict[SiteCategory, int]
    # Above 0 until every node has reported: `suspect` and `isolated` are incomplete.
    unexamined_site_count: int
