"""The latest closed round that each site took part in.

From feature level 4 on, a negative entry is a round from before a restore.
"""

import copy

import numpy as np

from protoblend.control.state.sites import SiteTable
from protoblend.control.state.tables import Layout, SiteRows


class LatestRounds(SiteRows):
    layout = Layout(round="q")

    def __eq__(self, other: object) -> bool:
        return isinstance(other, LatestRounds) and self.collect_rounds() == other.collect_rounds()

    def get(self, site_id: str, default: int = 0) -> int:
        """Return `default` also for a round before a restore, because its blends are not served."""
        number: int = self.read_site(site_id)[0]
        return number if number > 0 else default

    def get_including_restored(self, site_id: str) -> int:
        return abs(int(self.read_site(site_id)[0]))

    def collect_rounds(self) -> dict[str, int]:
        return {key: number for key in self._indexes if (number := self.read_site(key)[0])}

    def create_restored_table(self, sites: SiteTable) -> "LatestRounds":
        """Return the table with which a restored cluster starts. `sites` must have its names."""
        table = copy.copy(self)
        table.rows["round"] = -np.abs(self.rows["round"]) * sites.rows["is_enrolled"]
        return table
