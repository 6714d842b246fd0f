"""Model files that each released version writes."""

import subprocess
import sys

import numpy as np
import pytest

from protoblend.site.model import SiteModel
from tests.support.released import RELEASED_COMMITS, create_released_environment
from tests.support.toy_site import ToySite

PROGRAM = """
import sys
import numpy as np
from protoblend import SiteModel, create_encoder
from protoblend.protocol.blends import Blend
arrays, model = np.load(sys.argv[1]), SiteModel(create_encoder(24))
model.add_samples(arrays["features"], arrays["labels"])
model.add_unlabelled_rows(arrays["rows"])
means = arrays["means"].astype("<f4").tobytes()
model.apply_blend(Blend("site", 1, model.encoder.space, "", tuple(range(21)), means, (99.0,) * 21))
sys.stdout.buffer.write(model.build_upload().prototypes)
model.save(sys.argv[2])
"""


@pytest.mark.parametrize("version", RELEASED_COMMITS)
def test_file_keeps_its_samples_blend_and_rows(version, tmp_path):
    site, path = ToySite(), tmp_path / "input.npz"
    features, labels = site.draw(60, np.arange(9))
    arrays = {"rows": site.draw(3000)[0], "means": ToySite(seed=99).means}
    np.savez(path, features=features, labels=labels, **arrays)
    command = [sys.executable, "-c", PROGRAM, path, tmp_path / "model"]
    prototypes = subprocess.check_output(command, env=create_released_environment(version))
    model = SiteModel.load(tmp_path / "model")
    upload = model.build_upload()
    if version == "0.4.0":
        # Its mask had no secret, so the model masks the same samples anew, and only once.
        model.save(tmp_path / "upgraded")
        assert SiteModel.load(tmp_path / "upgraded").build_upload() == upload
        np.testing.assert_array_equal(model.get_samples()[0], features.astype(np.float32))
    else:
        assert upload.prototypes == prototypes
    assert upload.unlabelled_count >= 256
    assert model.add_samples(features, labels) == 0
    rows, labels = site.draw(600)
    assert np.abs(model.count_rows(rows).counts - labels).mean() < 0.3
