"""Uploads of sites at which each person adds one vector, so that the true class means are known."""

import random

import numpy as np

from protoblend.protocol.uploads import create_upload

BUS_TAGS = {"room_type": "bus", "hardware": "ap1", "peers_only": "1"}
HOTEL_TAGS = BUS_TAGS | {"room_type": "hotel_room"}


def create_linear_upload(
    signal, seed, classes, tags, *, has_mean=True, offset=0, noise=0.05, dimension=16, faults=()
):
    """`signal` selects the vector, and `seed` the site's noise.

    `faults` are pairs of an index into the prototypes and the value that replaces it.
    """
    signal_generator, generator = random.Random(signal), random.Random(f"{signal} {seed}")
    step = [signal_generator.gauss(0, 1) for _ in range(dimension)]
    *rows, mean = (
        [offset + count * value + generator.gauss(0, noise) for value in step]
        for count in [*classes, 1.5]
    )
    prototypes = np.reshape(rows, (len(classes), dimension))
    for index, value in faults:
        prototypes[index] = value
    return create_upload(
        "default",
        list(classes),
        [30] * len(classes),
        prototypes,
        tags,
        unlabelled_mean=np.array(mean) if has_mean else None,
        unlabelled_count=300 if has_mean else None,
    )


def create_cohort(signal, seeds, classes, tags, **options):
    """Return the uploads of the sites `signal-seed`, by site id."""
    return {
        f"{signal}-{seed}": create_linear_upload(signal, seed, classes, tags, **options)
        for seed in seeds
    }


def compute_max_error(signal, blends, classes):
    """Return the largest distance of any value of `classes` in `blends` from its true mean."""
    true_rows = create_linear_upload(signal, 0, range(21), {}, noise=0).get_prototypes()
    return max(
        float(np.abs(row - true_rows[label]).max())
        for blend in blends
        for label, row in zip(blend.classes, blend.get_prototypes(), strict=True)
        if label in classes
    )
