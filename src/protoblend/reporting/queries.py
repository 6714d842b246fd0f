"""The calls with which the routes ask the compute process for reports and dashboard views."""

from protoblend.protocol.site_health import HealthFilter
from protoblend.reporting.dashboard.messages import SiteCategory
from protoblend.rounds.messages import Call


class LoadShortlists(Call):
    """Answered by `Shortlists`."""


class ExportAbsentSites(Call):
    """Answered by the bytes of an `ABSENT_SITES_FILE`."""


class ReadFleetStatus(Call):
    """Answered by `FleetStatus`."""


class ReadSitePage(Call):
    """Answered by `SitePage`."""

    category: SiteCategory
    offset: int
    limit: int


class ReadHealthPage(Call):
    """Answered by `HealthPage`."""

    # Whether to use the newest finished fleet view, and not the newest closed round.
    uses_view: bool
    filter: HealthFilter
    start: str
    limit: int


Query = LoadShortlists | ExportAbsentSites | ReadFleetStatus | ReadSitePage | ReadHealthPage
