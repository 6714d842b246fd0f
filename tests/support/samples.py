"""Tries to recover a model's samples from its uploads."""

import numpy as np


def select_published(model):
    store = model.sample_store
    return store.samples[store.find_published_samples()]


def compute_max_leverage(weights):
    """Return how much of one sample a combination of prototypes with these `weights` can hold.

    That is 1 if it isolates the sample, and at most 1/3 if it splits no block.
    """
    _, singular_values, basis = np.linalg.svd(np.array(weights), full_matrices=False)
    return np.square(basis[singular_values > 1e-4]).sum(axis=0).max(initial=0)


class Observer:
    """Sees every upload, and also knows which of `rows` each prototype has.

    The rows' features must be independent and standard normal, and the encoder the identity.
    """

    def __init__(self, rows):
        self.rows, self.weights, self.sums = np.asarray(rows, np.float32), [], []
        self._indices = {row.tobytes(): index for index, row in enumerate(self.rows)}

    def observe_upload(self, model):
        upload, samples = model.build_upload(), select_published(model)
        for label, count, mean in zip(
            upload.classes, upload.sample_counts, upload.get_prototypes(), strict=True
        ):
            members = samples["features"][samples["label"] == label]
            assert len(members) == count
            indices = [self._indices[row.tobytes()] for row in members]
            self.weights.append(np.bincount(indices, minlength=len(self.rows)))
            self.sums.append(count * mean.astype(np.float64))

    def compute_min_error(self):
        """Return the RMS error of the best linear estimate of the best known row.

        Half of each row's true features teach the estimator, and the others test it.
        A row in one block has the
        error sqrt(2/3), or 0.82, and one without any upload has 1.
        """
        sums, middle = np.array(self.sums), self.rows.shape[1] // 2
        weights = np.linalg.lstsq(sums[:, :middle].T, self.rows[:, :middle].T, rcond=1e-5)[0]
        errors = weights.T @ sums[:, middle:] - self.rows[:, middle:]
        return np.sqrt(np.square(errors).mean(axis=1)).min()
