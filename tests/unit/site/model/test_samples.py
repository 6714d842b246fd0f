import numpy as np
import pytest

from protoblend.site.encoder import create_encoder
from protoblend.site.model import samples
from protoblend.site.model.estimator import SiteModel

SAMPLE_COUNT = 150
# With one-hot features, a prototype shows the weight of every sample in it.
ONE_HOT = np.eye(SAMPLE_COUNT)


def count_recoverable_samples(prototypes):
    """Count the samples that equal some linear combination of `prototypes`."""
    _, singular_values, basis = np.linalg.svd(np.array(prototypes), full_matrices=False)
    return np.sum(np.square(basis[singular_values > 1e-5]).sum(axis=0) > 1 - 1e-4)


def test_changing_three_samples_between_uploads_is_not_enough():
    # Each of these means differs from the one before in at least three samples.
    members = [[0, 1, 2], [0, 1, 2, 3, 4, 5, 6], [3, 4, 5]]
    assert count_recoverable_samples([ONE_HOT[rows].mean(axis=0) for rows in members]) == 1


@pytest.mark.parametrize("seed", range(5))
def test_no_combination_of_uploads_isolates_a_sample(seed, tmp_path, monkeypatch):
    monkeypatch.setattr(samples, "WINDOW_SIZE", 40)
    rng = np.random.default_rng(seed)
    labels = rng.choice(3, SAMPLE_COUNT, p=[0.7, 0.2, 0.1])
    model, position, saved_position, prototypes = SiteModel(create_encoder(SAMPLE_COUNT)), 0, 0, []
    model.save(tmp_path / "model")
    restore_count = 0
    while position < SAMPLE_COUNT:
        rows = np.arange(position, min(position + rng.integers(1, 6), SAMPLE_COUNT))
        model.add_samples(ONE_HOT[rows], labels[rows], rows)
        position = rows[-1] + 1
        prototypes += list(model.build_upload().get_prototypes())
        if (event := rng.random()) < 0.3:
            model.save(tmp_path / "model")
            saved_position = position
        elif event < 0.5:
            # After a crash the site reads its input again, from a little before the last save.
            model, position = SiteModel.load(tmp_path / "model"), max(saved_position - 2, 0)
            restore_count += 1
    assert restore_count > 0
    assert not model.build_upload().get_prototypes()[:, :10][0].any(), "nothing was evicted"
    assert count_recoverable_samples(prototypes) == 0


def test_class_is_published_in_blocks_of_three():
    model, counts = SiteModel(create_encoder(1)), []
    for value in range(7):
        model.add_samples([[value]], [4])
        counts.append(model.build_upload().sample_counts)
    assert counts == [(), (), (3,), (3,), (3,), (6,), (6,)]
    assert model.build_upload().get_prototypes().tolist() == [[2.5]]
