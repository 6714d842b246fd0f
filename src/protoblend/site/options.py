"""Combines a site's start options with the settings that it has received from the cluster."""

import itertools
from collections.abc import Mapping
from typing import NamedTuple

from protoblend.protocol.site_settings import Mode, SiteSettings
from protoblend.site.model.upload.builder import MAX_SITE_TAG_COUNT
from protoblend.site.state.store import SiteStore


class SiteOptions(NamedTuple):
    tags: Mapping[str, str]
    mode: Mode
    capacity: int | None

    def apply_settings(self, store: SiteStore, settings: SiteSettings) -> "SiteOptions":
        """Give the model `settings`, and these options for the rest. Return the result."""
        assert store.model
        tags = settings.get_tags()
        own_tags = (item for item in self.tags.items() if item[0] not in tags)
        tags |= itertools.islice(own_tags, MAX_SITE_TAG_COUNT - len(tags))
        result = SiteOptions(tags, settings.mode or self.mode, settings.capacity or self.capacity)
        store.settings.central = settings
        store.drop_foreign_blends(tags)
        store.model.mode, store.model.capacity = result.mode, result.capacity
        return result
