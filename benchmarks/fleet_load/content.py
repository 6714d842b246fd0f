"""The driver's uploads: a template, plus a site's offset, plus noise for each revision.

driver/content.h repeats the two float32 additions of `ContentFile.read_payload`.
"""

import collections
import functools
import struct
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from protoblend.protocol.uploads import HARDWARE_TAG, ROOM_TYPE_TAG, encode_canonical, encode_upload
from protoblend.simulation.synthetic_uploads import DIMENSION, UploadRecipe, generate_upload

_WINDOW_COUNT = 1 << 22
_MAX_WINDOW_SIZE = 22 * DIMENSION
_NOISE_AMPLITUDE = 0.3
_MAX_TEMPLATE_COUNT = 16_384
# `UploadTemplate` in driver/content.h.
_TEMPLATE_HEADER = struct.Struct("<6I")


@dataclass(frozen=True)
class ContentFile:
    """The noise table and then the templates. The history checker reads it as a payload file."""

    payloads_path: Path

    def write_templates(self, site_count, size, seed):
        """Write the file, and return the offset of each site's template."""
        random, cohorts = np.random.default_rng(seed), collections.defaultdict(list)
        with self.payloads_path.open("wb") as file:
            noise = _NOISE_AMPLITUDE * (random.random(_WINDOW_COUNT + _MAX_WINDOW_SIZE) - 0.5)
            file.write(noise.astype("<f4").tobytes())
            for index in range(min(site_count, _MAX_TEMPLATE_COUNT)):
                upload = generate_upload(UploadRecipe(seed, index, 0, size))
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
        rows = np.frombuffer(canonical, "<f4", offset=head_size).reshape(-1, DIMENSION)

        def get_window(revision, count):
            start = (site_index * 2654435761 + revision * 40503) % _WINDOW_COUNT
            return np.frombuffer(file, "<f4", count, 4 * start)

        values = (rows + get_window(0, DIMENSION)).ravel() + get_window(revision, rows.size)
        return canonical[:head_size] + values.tobytes()


@functools.cache
def _map_file(path):
    return np.asarray(np.memmap(path, mode="r"))
