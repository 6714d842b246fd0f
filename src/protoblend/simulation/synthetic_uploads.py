"""Cheap clustered uploads for load tests, regenerated from a seed instead of being stored.

Only uniform draws and basic arithmetic are used, so that every machine produces the same bytes.
"""

import functools
from typing import Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

from protoblend.protocol.blends import COMPACT_TAG, PEERS_ONLY_TAG
from protoblend.protocol.limits import CLASS_COUNT, MIN_SAMPLE_COUNT
from protoblend.protocol.uploads import HARDWARE_TAG, ROOM_TYPE_TAG, Upload, create_upload
from protoblend.simulation.fleets.fleet import HARDWARE_KINDS, ROOM_TYPES

UploadSize = Literal["typical", "full", "mixed", "fleet"]

SPACE = "synthetic-load"
DIMENSION = 256
_COHORT_COUNT = len(ROOM_TYPES) * len(HARDWARE_KINDS)
# The number of directions along which the sites of one cohort differ.
_FACTOR_COUNT = 3
_COHORT_STREAM, _SITE_STREAM, _UPLOAD_STREAM, _FLEET_STREAM = range(4)
# In a mixed fleet: the revisions that share their prototypes, and the rows behind a mean.
_REVISIONS_PER_CHANGE = 3
_UNLABELLED_COUNT = 300
# As measured on site models, 97% of the uploads of the kind `fleet` repeat the previous one.
_FLEET_REVISIONS_PER_CHANGE = 50
_FLEET_BUSY_FRACTION = 0.01


class UploadRecipe(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Everything that determines one synthetic upload."""

    seed: int
    site_index: int
    # Distinguishes the uploads of one site.
    revision: int
    size: UploadSize


def generate_upload(recipe: UploadRecipe) -> Upload:
    """Return the upload of `recipe`. A typical upload has 4 to 14 classes, a full one all 21."""
    if recipe.size == "mixed":
        return _generate_mixed_upload(recipe)
    if recipe.size == "fleet":
        return _generate_fleet_upload(recipe)
    site_random = np.random.default_rng([recipe.seed, _SITE_STREAM, recipe.site_index])
    upload_random = np.random.default_rng(
        [recipe.seed, _UPLOAD_STREAM, recipe.site_index, recipe.revision]
    )
    # The product of two uniform draws makes cohort sizes uneven.
    cohort = int(site_random.random() * site_random.random() * _COHORT_COUNT)
    class_count = CLASS_COUNT if recipe.size == "full" else int(site_random.integers(4, 15))
    # Low counts are the most common.
    ranks = np.arange(CLASS_COUNT) + 14 * site_random.random(CLASS_COUNT)
    classes = np.sort(np.argsort(ranks)[:class_count])
    sample_counts = upload_random.integers(MIN_SAMPLE_COUNT, 60, class_count)

    class_means, factors = _generate_cohort(recipe.seed, cohort)
    site_offset = 0.3 * _draw_centered(site_random, DIMENSION)
    for factor in factors:
        site_offset += (2 * site_random.random() - 1) * factor
    noise_scales = (2 / np.sqrt(sample_counts)).astype(np.float32)[:, None]
    noise = _draw_centered(upload_random, class_count, DIMENSION) * noise_scales
    hardware_index, room_index = divmod(cohort, len(ROOM_TYPES))
    return create_upload(
        SPACE,
        classes.tolist(),
        sample_counts.tolist(),
        class_means[classes] + site_offset + noise,
        {ROOM_TYPE_TAG: ROOM_TYPES[room_index], HARDWARE_TAG: HARDWARE_KINDS[hardware_index]},
    )


def _generate_mixed_upload(recipe: UploadRecipe) -> Upload:
    """Of five sites, three send an unlabelled mean and two no prototypes. Needs algorithm 2."""
    revision = (recipe.revision + recipe.site_index) // _REVISIONS_PER_CHANGE
    upload = generate_upload(UploadRecipe(recipe.seed, recipe.site_index, revision, "typical"))
    prototypes, kind = upload.get_prototypes(), recipe.site_index % 5
    rows, has_mean = slice(0 if kind in (0, 4) else None), kind < 3
    return create_upload(
        SPACE,
        upload.classes[rows],
        upload.sample_counts[rows],
        prototypes[rows],
        upload.tags,
        unlabelled_mean=(prototypes[0] + prototypes[-1]) / 2 if has_mean else None,
        unlabelled_count=_UNLABELLED_COUNT + recipe.revision // 2 if has_mean else None,
    )


def _generate_fleet_upload(recipe: UploadRecipe) -> Upload:
    """Like a `Site`'s: half have no labels, and few change. Needs algorithm version 2 or later."""
    random = np.random.default_rng([recipe.seed, _FLEET_STREAM, recipe.site_index])
    label_draw, busy_draw, phase = random.random(3)
    revision = recipe.revision
    if busy_draw >= _FLEET_BUSY_FRACTION:
        revision = int(revision / _FLEET_REVISIONS_PER_CHANGE + phase)
    upload = generate_upload(UploadRecipe(recipe.seed, recipe.site_index, revision, "typical"))
    prototypes, rows = upload.get_prototypes(), slice(0, 0 if label_draw < 0.5 else None, 2)
    return create_upload(
        SPACE,
        upload.classes[rows],
        upload.sample_counts[rows],
        prototypes[rows],
        upload.tags | {PEERS_ONLY_TAG: "1", COMPACT_TAG: ""},
        unlabelled_mean=(prototypes[0] + prototypes[-1]) / 2,
        unlabelled_count=_UNLABELLED_COUNT,
    )


@functools.cache
def _generate_cohort(seed: int, cohort: int) -> tuple[NDArray[np.float32], NDArray[np.float32]]:
    random = np.random.default_rng([seed, _COHORT_STREAM, cohort])
    steps = 0.4 * _draw_centered(random, CLASS_COUNT, DIMENSION)
    class_means = _draw_centered(random, DIMENSION) + np.cumsum(steps, axis=0)
    return class_means, 0.4 * _draw_centered(random, _FACTOR_COUNT, DIMENSION)


def _draw_centered(random: np.random.Generator, *shape: int) -> NDArray[np.float32]:
    return random.random(shape, dtype=np.float32) - np.float32(0.5)
