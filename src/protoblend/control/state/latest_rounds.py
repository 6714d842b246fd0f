"""The latest closed round that each site took part in.

Writing a million entries would delay a close by half a second. So the sites of the newest round
overlay the table, and are merged into it in small steps. No result depends on that progress.

From feature level 4 on, a negative entry is a round from before a restore.
"""

import itertools
from collections.abc import Collection, Iterable

# Above the size of a batch of receipts, so that one step for each batch finishes within a round.
_SITES_PER_STEP = 512


class LatestRounds:
    def __init__(self, rounds: dict[str, int] | None = None) -> None:
        self._rounds = rounds or {}
        self._set_overlay(0, ())

    def __eq__(self, other: object) -> bool:
        return isinstance(other, LatestRounds) and self.merge_all() == other.merge_all()

    def get(self, site_id: str, default: int = 0) -> int:
        """Return `default` also for a round before a restore, because its blends are not served."""
        if site_id in self._newest_site_ids:
            return default if site_id in self._removed_site_ids else self._newest_round
        number = self._rounds.get(site_id, 0)
        return number if number > 0 else default

    def get_including_restored(self, site_id: str) -> int:
        return self.get(site_id) or max(-self._rounds.get(site_id, 0), 0)

    def create_restored_table(self, site_ids: Collection[str]) -> "LatestRounds":
        """Return the table with which a restored cluster starts. `site_ids` are its sites."""
        items = self.merge_all().items()
        return LatestRounds({key: -abs(number) for key, number in items if key in site_ids})

    def add_round(self, round_number: int, site_ids: Collection[str]) -> None:
        """`site_ids` must not change afterwards."""
        self.merge_all()
        self._set_overlay(round_number, site_ids)

    def remove_sites(self, site_ids: Iterable[str]) -> None:
        for site_id in site_ids:
            self._rounds.pop(site_id, None)
            self._removed_site_ids.add(site_id)

    def merge_step(self) -> bool:
        """Return False if the overlay was merged already."""
        if site_ids := list(itertools.islice(self._unmerged_site_ids, _SITES_PER_STEP)):
            kept_ids = itertools.filterfalse(self._removed_site_ids.__contains__, site_ids)
            self._rounds.update(zip(kept_ids, itertools.repeat(self._newest_round)))
        elif self._newest_site_ids:
            self._set_overlay(0, ())
        return bool(site_ids)

    def merge_all(self) -> dict[str, int]:
        """Return the table itself, by site."""
        while self.merge_step():
            pass
        return self._rounds

    def copy(self) -> "LatestRounds":
        other = LatestRounds(self._rounds.copy())
        other.add_round(self._newest_round, self._newest_site_ids)
        other.remove_sites(self._removed_site_ids)
        return other

    def _set_overlay(self, round_number: int, site_ids: Collection[str]) -> None:
        self._newest_round, self._newest_site_ids = round_number, site_ids
        self._unmerged_site_ids = iter(site_ids)
        self._removed_site_ids: set[str] = set()
