"""A site's latest blend, and the best of its earlier ones."""

from collections.abc import Callable
from dataclasses import dataclass, replace

import numpy as np

from protoblend.protocol.blends import Blend
from protoblend.site.arrays import ClassMeans, Floats

# For each round. The retained support halves in 230 rounds, and a class whose support has
# fallen below one sample is dropped: after 11 days, if it was 100.
_SUPPORT_DECAY = 0.997
# If all later blends are empty, the last one expires after this many rounds, which are 11 days.
_MAX_AGE_ROUND_COUNT = 1584
# The first round of a restored cluster is in Unix milliseconds. No other cluster reaches this one.
_MIN_RESTORED_ROUND = 10**9
# A larger step to such a round is no age. The site was offline for 16 days, or the cluster was
# restored meanwhile, and no restore serves a blend within 2.3 s.
_MAX_ROUND_STEP = 2304
# A fit is most of a round's CPU time. A blend in which no class moves by this share of the step
# between two counts is therefore applied only every few rounds.
_MINOR_STEP_SHARE = 0.1
_MAX_DEFERRED_ROUND_COUNT = 6
# Ends a context if every peer behind its blends has had the site's room type.
_OWN_TYPE = "own-type"


@dataclass(frozen=True, eq=False)
class BlendHistory:
    """Blends in the classifier's coordinates."""

    round: int
    # Identifies the site's tags and the cluster's settings. Empty if they are unknown. See
    # `choose_context` for its two forms.
    context: str
    latest: ClassMeans
    retained: ClassMeans | None
    # `[row, dimension]`: see `Blend.fleet_deviations`.
    fleet_deviations: Floats

    def list_candidates(self) -> list[ClassMeans]:
        """Return the latest blend with the classes that it left out, then each blend alone."""
        if self.retained is None:
            return [self.latest]
        if np.isin(self.retained.labels, self.latest.labels).all():
            return [self.latest, self.retained]
        return [_complete_blend(self.latest, self.retained), self.latest, self.retained]

    def is_minor_update(self, round_number: int, blend: ClassMeans) -> bool:
        """Whether `blend` is so near the latest one, in time and content, that it can wait."""
        is_recent = 0 < round_number - self.round < _MAX_DEFERRED_ROUND_COUNT
        if not is_recent or not np.array_equal(blend.labels, self.latest.labels):
            return False
        steps = np.linalg.norm(np.diff(blend.means, axis=0), axis=1)
        changes = np.linalg.norm(blend.means - self.latest.means, axis=1)
        return bool(len(steps) and changes.max() < _MINOR_STEP_SHARE * np.median(steps))

    def apply_empty_blend(self, round_number: int) -> "BlendHistory | None":
        """Return the history after a round without peers, or None if it has expired."""
        if round_number >= _MIN_RESTORED_ROUND and round_number - self.round > _MAX_ROUND_STEP:
            return replace(self, round=round_number)
        # The rounds of another cluster may be lower.
        return None if abs(round_number - self.round) > _MAX_AGE_ROUND_COUNT else self

    def convert_coordinates(self, convert: Callable[[Floats], Floats]) -> "BlendHistory":
        """Return the same blends in other coordinates. Fleet deviations are dropped."""
        latest = self.latest._replace(means=convert(self.latest.means))
        retained = self.retained and self.retained._replace(means=convert(self.retained.means))
        return BlendHistory(self.round, self.context, latest, retained, latest.means[:0])


def remove_voided_parts(
    history: BlendHistory, tags_digest: str, blend: Blend
) -> BlendHistory | None:
    """Return what remains valid in the round of `blend`. See journal/withdrawals.md."""
    # A blend that came before the first upload has a context without the tags.
    valid_tags = tags_digest, ""
    if history.context.count("/") != 3:
        is_valid = history.context in (tags + blend.settings_digest for tags in valid_tags)
        return history if is_valid else None
    tags, settings_digest, room_type_digest, peers = history.context.split("/")
    if tags not in valid_tags or room_type_digest != blend.room_type_digest:
        return None
    if settings_digest == blend.settings_digest:
        return history
    if peers != _OWN_TYPE:
        return None
    # The withdrawn site was no peer, but the fleet deviations come from every room type.
    context = "/".join([tags, blend.settings_digest, room_type_digest, peers])
    return replace(history, context=context, fleet_deviations=history.fleet_deviations[:0])


def choose_context(history: BlendHistory | None, tags_digest: str, blend: Blend) -> str:
    """Return the context of the valid `history`, once `blend` is added to it."""
    if not blend.room_type_digest:
        return tags_digest + blend.settings_digest
    had_own_type = history is None or history.context.endswith(_OWN_TYPE)
    peers = _OWN_TYPE if had_own_type and not blend.has_other_room_types else "mixed"
    return "/".join([tags_digest, blend.settings_digest, blend.room_type_digest, peers])


def decay_support(blend: ClassMeans, round_count: int) -> ClassMeans | None:
    """Return `blend`, `round_count` rounds older. It does not age while the site is offline."""
    factor = _SUPPORT_DECAY ** min(max(round_count, 1), _MAX_DEFERRED_ROUND_COUNT)
    blend = blend._replace(counts=blend.counts * factor).select(blend.counts >= 1)
    return blend if len(blend.labels) else None


def _complete_blend(blend: ClassMeans, other: ClassMeans) -> ClassMeans:
    is_shared = np.isin(other.labels, blend.labels)
    shared, extra = other.select(is_shared), other.select(~is_shared)
    # Two blends differ by an offset, which their shared classes measure.
    matching = blend.select(np.isin(blend.labels, other.labels))
    weights = 1 / (1 / shared.counts + 1 / matching.counts)
    offset = weights / weights.sum() @ (matching.means - shared.means)
    order = np.argsort(np.concatenate([blend.labels, extra.labels]))
    columns = zip(blend, extra._replace(means=extra.means + offset), strict=True)
    return ClassMeans(*(np.concatenate(column)[order] for column in columns))
