"""Where a simulated site's uploads come from, and what it does with its blends."""

import copy
import functools
from typing import Protocol

import numpy as np

from protoblend.protocol.blends import Blend
from protoblend.protocol.uploads import Upload, downgrade_upload
from protoblend.simulation.fleets.fleet import SyntheticSite
from protoblend.simulation.fleets.scenarios import (
    DEFAULT_GENERATOR,
    DEFAULT_SCENARIO,
    get_generator,
    get_scenario,
)
from protoblend.simulation.history.recorder import Recorder
from protoblend.simulation.history.records import CountingError
from protoblend.simulation.load.clients import HeldBlend
from protoblend.simulation.load.options import SimulationOptions
from protoblend.simulation.synthetic_uploads import (
    DIMENSION,
    UploadRecipe,
    UploadSize,
    generate_upload,
)
from protoblend.site.encoder import create_encoder
from protoblend.site.model import Mode, SiteModel

# The share of a site's samples that arrives during the run, so that its uploads change.
_LATE_SAMPLE_FRACTION = 0.25

_get_encoder = functools.cache(create_encoder)


class Workload(Protocol):
    def build_upload(self) -> Upload:
        """Return the site's next upload, with its content added to the history."""

    def accept_blend(self, blend: HeldBlend, is_first_round: bool) -> None:
        """Keep `blend` for later, without any computation."""

    def apply_blend(self) -> None:
        """Start to count with the blend that was accepted last."""

    def measure_error(self) -> CountingError | None: ...


def create_workload(options: SimulationOptions, site_index: int, recorder: Recorder) -> Workload:
    if options.uploads == "model":
        return ModelWorkload(options, site_index, recorder)
    return SyntheticWorkload(options.seed, site_index, options.uploads, recorder)


class SyntheticWorkload:
    def __init__(self, seed: int, site_index: int, size: UploadSize, recorder: Recorder) -> None:
        self._create_recipe = functools.partial(UploadRecipe, seed, site_index, size=size)
        self._recorder = recorder
        self._revision = 0

    def build_upload(self) -> Upload:
        self._revision += 1
        recipe = self._create_recipe(self._revision)
        upload = generate_upload(recipe)
        self._recorder.add_content(upload, recipe)
        return upload

    def accept_blend(self, blend: HeldBlend, is_first_round: bool) -> None:
        """Synthetic prototypes do not depend on blends."""

    def apply_blend(self) -> None:
        """No blend is kept."""

    def measure_error(self) -> None:
        """There are no samples to count."""


class ModelWorkload:
    """The real site model, on one site of a built-in fleet."""

    def __init__(self, options: SimulationOptions, site_index: int, recorder: Recorder) -> None:
        self._options = options
        self._site_index = site_index
        self._recorder = recorder
        site = self._generate_site()
        self._tags = site.tags
        self._samples = site.train
        self._encoder = _get_encoder(site.train.features.shape[1], DIMENSION)
        self._model = self._create_model(site, "sharing")
        self._added_sample_count = 0
        self._upload_count = 0
        self._pending_blend: HeldBlend | None = None
        self._fedapa_blend: HeldBlend | None = None

    def build_upload(self) -> Upload:
        self._upload_count += 1
        # Strategies are compared on equal samples, so then all of them are there from the start.
        late_fraction = 0.0 if self._options.compare_fedapa else _LATE_SAMPLE_FRACTION
        progress = min(self._upload_count / self._options.round_count, 1.0)
        sample_count = round(len(self._samples.labels) * (1 - late_fraction * (1 - progress)))
        self._add_samples(self._model, self._added_sample_count, sample_count)
        self._added_sample_count = sample_count
        upload = self._model.build_upload(self._tags)
        self._recorder.add_content(upload)
        if upload.unlabelled_count:
            # The client sends this form to a round of algorithm version 1.
            self._recorder.add_content(downgrade_upload(upload, 1))
        return upload

    def accept_blend(self, blend: HeldBlend, is_first_round: bool) -> None:
        if self._options.compare_fedapa and is_first_round:
            self._fedapa_blend = blend
        else:
            self._pending_blend = blend

    def measure_error(self) -> CountingError:
        self.apply_blend()
        # Test samples are regenerated, because they would take most of the process's memory.
        site = self._generate_site()

        def compute_error(model: SiteModel) -> float:
            if not model.can_predict:
                # The best constant. Counting 0 would overstate the gain from sharing.
                return float(np.abs(site.test.labels - np.median(site.test.labels)).mean())
            model = copy.copy(model)
            model.add_unlabelled_rows(site.test.features)
            return float(np.abs(model.predict(site.test.features) - site.test.labels).mean())

        fedapa_blend = self._fedapa_blend
        return CountingError(
            site.room_type,
            compute_error(self._create_reference_model(site, None)),
            compute_error(self._model),
            fedapa_blend
            and compute_error(self._create_reference_model(site, fedapa_blend.decode())),
        )

    def _create_model(self, site: SyntheticSite, mode: Mode) -> SiteModel:
        model = SiteModel(self._encoder, mode=mode)
        if site.history:
            model.add_unlabelled_rows(site.history.features)
        return model

    def _create_reference_model(self, site: SyntheticSite, blend: Blend | None) -> SiteModel:
        model = self._create_model(site, "sharing" if blend else "none")
        self._add_samples(model, 0, self._added_sample_count)
        if blend:
            model.build_upload(self._tags)
            model.apply_blend(blend)
        return model

    def _add_samples(self, model: SiteModel, start: int, stop: int) -> None:
        if start < stop:
            rows, samples = slice(start, stop), self._samples
            model.add_samples(samples.features[rows], samples.labels[rows], samples.times[rows])

    def apply_blend(self) -> None:
        if self._pending_blend:
            self._model.apply_blend(self._pending_blend.decode())
            self._pending_blend = None

    def _generate_site(self) -> SyntheticSite:
        scenario = get_scenario(DEFAULT_SCENARIO, self._options.site_count)
        return get_generator(DEFAULT_GENERATOR)(scenario, self._options.seed, self._site_index)
