"""Models whose encoder a released version has trained locally."""

import subprocess
import sys

import numpy as np
import pytest

from protoblend import SiteModel, create_encoder
from protoblend.site.state.store import SiteStore
from tests.support.released import RELEASED_COMMITS, create_released_environment

PROGRAM = """
import sys
import numpy as np
from protoblend import SiteModel, create_encoder
from protoblend.protocol.blends import Blend
encoder, rng = create_encoder(8, 6, trains_locally=True), np.random.default_rng(0)
model, labels = SiteModel(encoder), np.arange(36) % 4
model.add_samples(labels[:, None] + rng.normal(0, 0.1, (36, 8)), labels)
sys.stdout.buffer.write(model.build_upload().prototypes)
means = rng.normal(size=(4, 6)).astype("<f4").tobytes()
model.apply_blend(Blend("site", 1, encoder.space, "", (0, 1, 2, 3), means, (99.0,) * 4))
assert not np.array_equal(model.encoder.weights, encoder.weights)
model.save(sys.argv[1])
"""


# Later releases train no encoder.
@pytest.mark.parametrize("version", [version for version in RELEASED_COMMITS if version <= "0.3.0"])
def test_trained_model_returns_to_the_encoder_of_its_cohort(tmp_path, version):
    path = tmp_path / "model.npz"
    expected = subprocess.check_output(
        [sys.executable, "-c", PROGRAM, path], env=create_released_environment(version)
    )
    with pytest.deprecated_call(match="trains_locally"):
        encoder = create_encoder(8, 6, trains_locally=True)
    with SiteStore(tmp_path / "state") as store:
        store.replace_model(SiteModel.load(path))
        store.set_encoder(encoder)
        models = [store.model, SiteModel.load(path, encoder)]
    if version == "0.3.0":
        models.append(SiteModel.load(path))
    for model in models:
        upload = SiteModel.from_records(model.export_records()).build_upload()
        assert (upload.space, len(model.get_samples()[1])) == (encoder.space, 36)
        np.testing.assert_allclose(
            upload.get_prototypes().ravel(), np.frombuffer(expected, "<f4"), atol=1e-6
        )
