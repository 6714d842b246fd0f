"""The driver's uploads: a template, plus a site's offset, plus noise for each revision.

driver/content.h repeats the two float32 additions of `ContentFile.read_payload`.
"""

import collections
import functools
import struct
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np

from protoblend.protocol.uploads import (
    HARDWARE_TAG,
    ROOM_TYPE_TAG,
    create_upload,
    encode_canonical,
    encode_upload,
)
from protoblend.simulation.synthetic_uploads import DIMENSION, UploadRecipe, generate_upload

_WINDOW_COUNT = 1 << 22
_MAX_ROW_COUNT = 22
_GENERATED_COHORT_COUNT = 20
_NOISE_AMPLITUDE = 0.3
_MAX_TEMPLATE_COUNT = 16_384
# `UploadTemplate` in driver/content.h.
_TEMPLATE_HEADER = struct.Struct("<6I")


@dataclass(frozen=True)
class ContentFile:
    """The noise table and then the templates. The history checker reads it as a payload file."""

    payloads_path: Path

    def write_templates(self, site_count, size, seed, dimension=DIMENSION, cohort_count=20):
        """Write the file, and return the offset of each site's template."""
        random, cohorts = np.random.default_rng(seed), collections.defaultdict(list)
        with self.payloads_path.open("wb") as file:
            noise_count = _WINDOW_COUNT + _MAX_ROW_COUNT * dimension
            noise = _NOISE_AMPLITUDE * (random.random(noise_count) - 0.5)
            file.write(noise.astype("<f4").tobytes())
            for index in range(min(site_count, _MAX_TEMPLATE_COUNT)):
                upload = _generate_template(
                    UploadRecipe(seed, index, 0, size), dimension, cohort_count
                )
                cohorts[upload.tags[ROOM_TYPE_TAG], upload.tags[HARDWARE_TAG]].append(file.tell())
                canonical, body = encode_canonical(upload), encode_upload(upload)
                layout = [len(canonical), len(body)]
                for field in (upload.prototypes, upload.unlabelled_mean):
                    layout += body.rindex(field), len(field)
                file.write(_TEMPLATE_HEADER.pack(*layout) + canonical + body)
        # Zipf: a cohort's size is inversely proportional to its rank.
        ranked = sorted(cohorts.values(), key=len, reverse=True)
        weights = 1 / np.arange(1, len(ranked) + 1)
        sizes = random.multinomial(site_count, weights / weights.sum())
        return random.permutation(np.concatenate(list(map(random.choice, ranked, sizes)))).tolist()

    def read_payload(self, recipe):
        """Return the canonical form of `recipe`: (template_offset, site_index, revision)."""
        template_offset, site_index, revision = recipe
        file = _map_file(self.payloads_path)
        size, _, _, prototypes_size, _, mean_size = _TEMPLATE_HEADER.unpack_from(
            file, template_offset
        )
        canonical = file[template_offset + _TEMPLATE_HEADER.size :][:size].tobytes()
        head_size = size - prototypes_size - mean_size
        dimension = int.from_bytes(canonical[4:6], "little")
        rows = np.frombuffer(canonical, "<f4", offset=head_size).reshape(-1, dimension)

        def get_window(revision, count):
            start = (site_index * 2654435761 + revision * 40503) % _WINDOW_COUNT
            return np.frombuffer(file, "<f4", count, 4 * start)

        values = (rows + get_window(0, dimension)).ravel() + get_window(revision, rows.size)
        return canonical[:head_size] + values.tobytes()


def _generate_template(recipe, dimension, cohort_count):
    """Each further seed adds 20 cohorts. A larger dimension repeats the vectors."""
    group = recipe.site_index % -(-cohort_count // _GENERATED_COHORT_COUNT)
    upload = generate_upload(msgspec.structs.replace(recipe, seed=recipe.seed + 1000 * group))
    if not group and dimension == DIMENSION:
        return upload
    mean, repeat_count = np.frombuffer(upload.unlabelled_mean, "<f4"), dimension // DIMENSION
    prototypes = np.frombuffer(upload.prototypes, "<f4").reshape(-1, DIMENSION)
    return create_upload(
        upload.space if dimension == DIMENSION else f"{upload.space}-{dimension}",
        upload.classes,
        upload.sample_counts,
        np.tile(prototypes, repeat_count),
        upload.tags | {HARDWARE_TAG: f"{upload.tags[HARDWARE_TAG]}{group or ''}"},
        unlabelled_mean=np.tile(mean, repeat_count) if len(mean) else None,
        unlabelled_count=upload.unlabelled_count if len(mean) else None,
    )


@functools.cache
def _map_file(path):
    return np.asarray(np.memmap(path, mode="r"))
